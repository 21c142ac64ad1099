# x-stall-told-earlier: One seed breaks ST1, although its client was told of the stall

**Status:** open

## How it showed

Seed 82100113 of the simulator's `--focus shared-outage` breaks ST1 on `ef05a4d2`: "a change took 4.512279s to come, and the client was not told of its stall in time".
Seed 91000006 of that focus gives the same report there, and has not been traced.

## Cause

By the trace and by reading, this is a false alarm of the checker. The change was made at about 11.14 s, while the client's frontier had zone 7, which was stopped. The client got `Stalled` with shards 7 and 18 at 11.37 s, and the empty one at 15.89 s.
Meanwhile its view had moved on through other zones to zone 0, which was stopped too. After the outage the stream caught up in several frames. One left zone 7 at 15.60 s, and the next brought the change.

`knew_of_its_stall`, in `testing/checker/src/promises/progress.rs`, counts a stall only if it names a shard that the late frame rests on. That frame no longer rests on zone 7, although it waited behind one that did.

## What is left to try

Let the checker also count the shards that the stream's frontier had during the wait, and have somebody else confirm that this is as strict. The checker has not been changed, so the seed still fails and the cause is not confirmed.

## Test

`a_client_that_was_told_of_an_earlier_zones_stall_counts_as_told`, in `testing/sim/tests/seeds.rs`, runs both seeds. Since [absent voters are demoted](../healing.md), they take another course and pass, though the checker is unchanged.
Seeds 92000000 to 92000599 of that focus did not show the report either, so the bug has no test that is expected to fail.
