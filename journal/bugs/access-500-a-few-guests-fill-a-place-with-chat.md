# access-500: A few guests make a place in Driftmere unviewable for as long as they talk

**Status:** partly fixed

## How it showed

After the fix of access-8, twenty guests each said 1 MiB in each of the four zones at a corner, which took 10 s. A signed-in player's view there then failed with "the query's result is too large". A guest's view may take only 16 MiB, which five guests exceed.

## Cause

The limit was for each player and zone, and nothing limited the sum.

## Fix

A player may have 4 KiB of chat in a zone. The first fix allowed more while the whole zone had under 1.5 MiB, which caused [access-1021](access-1021-chat-limit-makes-say-slow.md).

What is left: about 1,000 players at a corner can still exceed a guest's 16 MiB with their 4 KiB each. A view with `nearest` or without chat is not affected.
A limit on the zone's total for everybody was considered and not built. It would let the same guests silence every player, and each honest line would have to read all the others.

One attempt let a line, with a chance that went by its size, read its zone's chat and delete the loudest players' lines beyond 1.5 MiB. That kept a view of 360 guests within 16 MiB, and silenced nobody.
It was not kept, because the town of `world.toml` has about 5,000 honest lines, and would have read them all twice a second. The first fix allowed 16 KiB, which 170 guests were enough for. It was lowered instead.

## Test

In `crates/script/tests/logic/driftmere.rs`: `a_few_players_cannot_fill_a_place_with_chat_or_silence_others`. `hundreds_of_players_cannot_fill_a_place_with_chat` has 700 players, and `over_a_thousand_players_cannot_fill_a_place_with_chat` is expected to fail.

## Cost

A player can have only 64 short lines in a zone at once.
