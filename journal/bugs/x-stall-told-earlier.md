# x-stall-told-earlier: One seed breaks ST1, although its client was told of the stall

**Status:** partly fixed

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

## What is left

Seed 44000654 of `lone-shared-outage` still broke ST1, on `6b4b3a1e` with the fix. Its change was made at 10.21 s. A reset waited for the shared shard, and the client was told so at 11.28 s. It gave up its shared query at 11.98 s.
The stall was never called off, but it named the stopped zone too only at 13.35 s, which is 0.15 s after the change was overdue. So the client knew that it was stalled, which is all that ST1 promises, and for 1.4 s had an outdated reason.
The checker could count a shard that held the stream when the stall was told. We did not widen it a second time without a review.

Seed 151 of `shared-outage` on `a74b9ee4` looks the same. Its client was told at 8.36 s of one stopped zone, and at 10.00 s of another, just after a change was overdue. Seeds 833 and 1382 on `3770dccc` also break ST1, and have not been traced to a cause.

## Test

The two tests in `testing/sim/tests/checks.rs` whose names begin with `st1_counts_the_stall`. Each also has a stream that had left the shard by then, which must still break ST1.
