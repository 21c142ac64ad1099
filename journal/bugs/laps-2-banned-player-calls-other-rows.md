# laps-2: A player whom a publish bans still commits calls to other rows seconds later

**Status:** fixed

## How it showed

An independent tester of the fixes (a model) found it on real processes. Among 600 idle players, with syncs of 30 ms, a banned player kept still for 3 s after the publish, and then committed 200 calls with `.addressedTo()`.

## Cause

The fix of [kits-9](kits-9-publish-floods-on-admit.md) paced the verdicts, and that of [gates-1](gates-1-banned-player-commits-after-the-publish.md) held calls only until the verdict was asked for. Only calls to the player's own row wait for the verdict. An idle player was asked about last, so it could choose the moment.

## Fix

The pacing and the held calls are removed. A publish asks for all verdicts at once. Holding calls until the verdict has come would have kept [laps-3](laps-3-publish-holds-a-crowds-calls.md).

## Test

`an_idle_player_whom_a_publish_bans_cannot_call_another_row_later` in `crates/gateway/tests/gateway/presence.rs`.

## Cost

None. Calls before a slow verdict were left, which [tally-2](tally-2-banned-player-commits-to-its-own-row.md) ended.
