# x-resume-is-not-told-of-its-stall: A resume waited for a stopped zone and got no `Stalled`

**Status:** fixed
**Class:** late

## How it showed

A developer (a model) found that seed 137 of the simulator's `--focus shared-outage` breaks ST1 on `56781800`.
A client resumed at 8.7 s with a token of zone 3 and a floor in stopped zone 0. It got its first frame when the outage ended, at 15.4 s, and no `Stalled` before that. Its results stayed true.

## Cause

A zone outside the frontier was reported only if its mirror had not moved since the wait began. A mirror that moved began a new wait, unless the client had seen more than it had.
Here the mirror came just after the wait began, and stayed one position short of the floor. So the wait was neither reported nor begun again. The rule is older than this release's changes of speed.

We first guessed that the wait alternated between shards. Printing it at each upkeep showed one wait throughout.

## Fix

Any wait that goes on is reported after a second. So is one for a mirror that moves, but stays behind the client.

## Test

`a_resume_that_waits_for_its_floor_in_a_zone_outside_its_token_is_told_so`, in `crates/gateway/tests/gateway/cuts.rs`, was seen to fail without the fix. Seed 137 passes with it.
