# access-500: A few guests make a place in Driftmere unviewable for as long as they talk

**Status:** partly fixed

## How it showed

After the fix of access-8, twenty guests each said 1 MiB in each of the four zones at a corner, which took 10 s. A signed-in player's view there then failed with "the query's result is too large". A guest's view may take only 16 MiB, which five guests exceed.

## Cause

The limit was for each player and zone, and nothing limited the sum.

## Fix

A player may always have 4 KiB of chat in a zone. It may have more only while the whole zone has under 1.5 MiB. The same twenty guests now leave about 7 MB, and the view works.

Since [access-1021](access-1021-chat-limit-makes-say-slow.md), which this fix caused, only a player who has signed in may have more than 4 KiB.

What is left: about 1,000 guests at a corner, or 640 signed-in players, can still exceed a guest's 16 MiB with their 4 KiB each, and so can one signed-in player for a view of over ten zones. A view with `nearest` or without chat is not affected.
A limit on the zone's total for everybody was considered and not built. It would let the same guests silence every player, and each honest line would have to read all the others.

One attempt let a line, with a chance that went by its size, read its zone's chat and delete the loudest players' lines beyond 1.5 MiB. That kept a view of 360 guests within 16 MiB, and silenced nobody.
It was not kept, because the town of `world.toml` has about 5,000 honest lines, and would have read them all twice a second. The first fix allowed 16 KiB, which 170 guests were enough for. It was lowered instead.

## Test

In `crates/script/tests/logic/driftmere.rs`: `a_few_players_cannot_fill_a_place_with_chat_or_silence_others`. `hundreds_of_players_cannot_fill_a_place_with_chat` has 360 guests, and `seven_hundred_players_cannot_fill_a_place_with_chat` is expected to fail.

## Cost

A line beyond a player's 4 KiB reads all the zone's lines, and can be rejected because of what others have said.

## Review

Honest chat was checked on real processes after the free amount had been lowered to 4 KiB. Two guests filled a zone with 1.5 MiB. A third player could still have 40 lines of 100 bytes there at once, and its next was rejected as too loud. Newcomers' views worked.
