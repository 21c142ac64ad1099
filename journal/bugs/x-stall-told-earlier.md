# x-stall-told-earlier: One seed breaks ST1, although its client was told of the stall

**Status:** fixed

## How it showed

Seed 82100113 of the simulator's `--focus shared-outage` breaks ST1 on `ef05a4d2`: "a change took 4.512279s to come, and the client was not told of its stall in time".
Seed 91000006 of that focus gives the same report there, and has not been traced.

## Cause

By the trace and by reading, this is a false alarm of the checker. The change was made at about 11.14 s, while the client's frontier had zone 7, which was stopped. The client got `Stalled` with shards 7 and 18 at 11.37 s, and the empty one at 15.89 s.
Meanwhile its view had moved on through other zones to zone 0, which was stopped too. After the outage the stream caught up in several frames. One left zone 7 at 15.60 s, and the next brought the change.

`knew_of_its_stall`, in `testing/checker/src/promises/progress.rs`, counts a stall only if it names a shard that the late frame rests on. That frame no longer rests on zone 7, although it waited behind one that did.

Two new seeds on `554173a7` confirmed it. In seed 43000160 of that focus, the client was told of stopped zone 12, which stayed in its frontier until one frame before the late one.
In seed 43000731 of `lone-shared-outage`, a reset waited for the shared shard, of which the client was told. It gave up its shared query only after the change was overdue, and the reset then waited for a stopped zone.

## Fix

A stall also counts if its shard was out, and still held the stream at the moment when the change became overdue. L3 is judged as before. With only that change, both seeds pass on `554173a7`.

## A reset that waits for the shared shard

Seeds 44000654, 50112268 and 50119142 of `lone-shared-outage` still broke ST1 on `5362233a`. In each, a reset waited for the shared shard, and the client was told so. The stream looked at none of its zones meanwhile.
When the client gave up its shared query, the wait for a stopped zone began, and that zone was named up to 1.4 s later.

A stalled reset now makes a trial draft at its turns, which asks for the mirrors and closings that its snapshots need, and writes nothing. A stalled client is also told of every stopped shard whose mirror or closing its stream has asked for.
The three seeds pass on `5362233a` with the trial, but it moves their schedules. We first tried to name the next shard as soon as the wait passed to it. That mended none of them, since the wait was for a closing that had yet to be asked for.

## A query that is given up later

Seed 151 of `shared-outage` on `a74b9ee4` was a false alarm. One of the client's queries had reached stopped zone 1, and it was told so after 1.3 s. It gave that query up 2.3 s after a change was overdue, and another stopped zone held the frame for 3.5 s more.
The checker counted such a query only if the frame followed promptly, which is right for L3. For ST1 it now counts any query that the client still had when the change became overdue. The seed passes on that commit with only this change.
We first guessed that the zone lay in the backlog before that change, and a rule for that left the seed failing.

Seeds 833 and 1382 on `3770dccc` were not traced.

## Test

`a_client_whose_reset_waits_for_the_shared_shard_is_told_of_a_stopped_zone_too` and `a_client_is_told_of_both_stopped_zones_that_a_snapshot_needs` in the gateway's `cuts`.
The three tests in `testing/sim/tests/checks.rs` whose names begin with `st1_counts_the_stall` each also have a stream that the shard did not hold, which must still break ST1.

## Cost

A stalled reset binds its queries at each turn, and keeps its zones mirrored.
