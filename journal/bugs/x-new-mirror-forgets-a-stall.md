# x-new-mirror-forgets-a-stall: A stall was told late, or called off, when a stopped zone's mirror was made anew

**Status:** fixed
**Class:** late

## How it showed

Seed 340 of the simulator, with no focus, breaks ST1 on `a74b9ee4`: "a change took 5.002781s to come, and the client was not told of its stall in time". A developer (a model) traced it.
Two of three machines stopped from 2.1 s to 6.9 s. A client whose frontier had only zone 4 was told of its stall at 6.0 s. Another client of that gateway was told at 5.2 s that its stall had ended, and at 5.7 s that it had begun again. All results stayed true. The checker is right.

## Cause

A stream that wants no closing is stalled once its zone's feed has failed for a second. That time is kept with the feed's `Reading`.
Zone 4's feed began to fail at 3.3 s. At 4.5 s, before the client's next upkeep, the gateway fetched the zone again with more of its past. A replica serves a feed snapshot even if it knows of no writer. The new `Reading` replaced the old one, and the second began again.
Any new mirror did that, whether wider, narrower or with more history. So other clients' queries could put off a stall, or end it falsely.

We first suspected this release's changes of speed, above all that groups skip turns. The client had its upkeep as usual, and release 0.5 replaces a `Reading` in the same way.

## Fix

A new `Reading` inherits the old one's trouble, unless it has got further. A batch ends the trouble as before, and so do 1.5 s without a failure.
With only that change, seed 340 passes on `a74b9ee4`, and its client is told at 4.7 s.

## Test

`a_stall_outlasts_a_new_mirror_of_the_stopped_zone`, in `crates/gateway/tests/gateway/cuts.rs`, was seen to fail without the fix.
