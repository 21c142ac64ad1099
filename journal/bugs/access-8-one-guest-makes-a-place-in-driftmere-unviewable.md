# access-8: One guest makes a place in Driftmere unviewable for ever

**Status:** fixed

## How it showed

A guest said 1,100 lines of 63 KB with a `ttl` of thirty years, at the point where every player joins. Every later player's view failed with "the query's result is too large", and the game has no call that removes a line.

## Cause

Driftmere's `say` bounded neither `payload` nor `ttl`. Wolfmarch's `propose` took lists of any length, and each `found` left a guild behind for ever.

## Fix

The games bound these themselves, and the API is unchanged.

- In Driftmere a line lasts at most 60 s, and one player's lines in a zone take at most 1 MiB, of which each counts as 1 KiB at least.
- In Wolfmarch an offer names at most 20 items, and a guild is deleted 70 s after its last member has left.

Arena bounds what it keeps. A spark of Fireflies soon goes out, so only the limit on calls bounds those. Reconnecting used to get round that limit ([access-1022](access-1022-reconnecting-renews-the-burst-of-calls.md)).

## Test

`one_player_cannot_fill_a_place_with_chat` in `crates/script/tests/logic/driftmere.rs`, and "one player can leave behind neither large offers nor guilds without members" in `games/wolfmarch/index.test.ts`.

The cluster's tests make large and lasting rows by talking. So that their workloads stay as they were, their harness publishes Driftmere without the line that applies these limits. One test of the TypeScript client now asks for a `ttl` of 60 s.

## Cost

`say` reads the speaker's other lines in the zone, by a new index on `chat.from`. A workload's `chat_ttl` can no longer be over 60.

## Review

An independent review attacked each shipped game as a guest, on real processes. It found access-500 and access-501. No call took or changed what belongs to another player in Wolfmarch, Arena or Fireflies, and floods of calls there refused no bystander's.
One guest kept about 5,000 sparks in every Fireflies player's view, and a later tester's kept 14,000. The harness's Driftmere without limits is as strict as before: the tests' workloads and assertions are unchanged, and it fails if the line that it removes is gone.

The script that first showed the bug now gets no line said, because each of its lines asks for a `ttl` of thirty years. It therefore checks only that limit. With a `ttl` of 60 s, 16 of its 1,100 lines commit, and later players' views work.
