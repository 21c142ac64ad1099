# x-resume-is-not-told-of-its-stall: In one seed, a resume waited for a stopped zone and got no `Stalled`

**Status:** open
**Class:** late

## How it showed

A developer (a model) found that seed 137 of the simulator's `--focus shared-outage` breaks ST1, on `a74b9ee4` with the fix of [x-version-dies-with-its-node](x-version-dies-with-its-node.md).
A client resumed at 8.7 s with a token of zone 3 and a floor in stopped zone 0. It got its first frame when the outage ended, at 15.4 s, and no `Stalled` before that. Its results stayed true. The checker is right.

## Cause

It is not known. The floor was one position beyond the gateway's mirror of zone 0. A zone outside the frontier is reported only once it has been the stream's one awaited shard for a second, so a wait that alternates between shards would go untold. That is a guess from reading `upkeep` in the gateway's `connection/frames.rs`.

## Test

There is none, since any change of schedule moves the seed.
