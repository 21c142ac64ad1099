# x-backlog-behind-a-stopped-zone: The checker blamed frames that waited behind an excused one

**Status:** fixed
**Class:** false alarm

## How it showed

A developer (a model) found that seed 12 of the simulator's `--focus shared-outage` breaks L3 on `c380d06d`: "a change took 5.312248s to come". Another found the same in seed 168, which also fails on `a74b9ee4`.
We first suspected this release's changes to closings and groups. They only moved the schedule: on `3770dccc`, which has none of them, seeds 959 and 1117 fail in this way.

## Cause

The product was right. In seed 12 a view reached stopped zone 6 at 9.3 s, and its client was told at 10.2 s. The player walked on through running zones.
[A stream that touches a stopped zone](../../docs/operating/waits.md#a-zone-that-a-stream-touches) waits as a whole, also if its player walks away, since it may skip no change (S2).
After the outage the backlog came in several frames within 30 ms. The first two passed zone 6, and the checker excused them. It judged each of the next three only by the shards that the queries had touched since that frame's own oldest change. As one frame, the same backlog would have passed.

Seed 168 is the same with [the shared shard](../../docs/operating/waits.md#the-shared-shard). The zones had used version 36, and the client had 32. One frame brought version 36, so those that followed within 9 ms no longer seemed to have needed it.

## Fix

A late frame is also excused by a stopped zone that an earlier frame passed, if that one came after the change was overdue, and the late one follows it within the checker's patience of 3 s.
Likewise, the client counts as lacking a version of the shared tables if it still did once the change was overdue, and at most 3 s before the frame. The client must have been told of the stall, as before (ST1).

With only that change, seeds 12 and 168 pass on those two commits. Seeds 959 and 1117 were traced, and not run again.
On `3770dccc`, 4 of about 1,400 seeds of that focus failed. With this fix and [x-version-dies-with-its-node](x-version-dies-with-its-node.md), 1 of 1,400 did, which is [x-resume-is-not-told-of-its-stall](x-resume-is-not-told-of-its-stall.md).

An independent tester (a model) reviewed the excuse, and feared that it covers a zone which the player reached only later. For a zone's change it cannot, since an earlier frame ends at an earlier time. The shared tables' changes have no such order, so they no longer get this excuse.

## Test

Three tests in `testing/sim/tests/checks.rs` have the two excuses, and six near misses that must still break L3. They are the two whose names begin with `l3_excuses_a_frame_that_follows_promptly`, and the one between them. They were not run without the fix.
The planted bugs that this focus and `lone-shared-outage` look for are still found: `WaitForSharedShard` in seed 1, `NeverSearchForRows` in seed 3 and `ResetWithoutWaitingForSharedShard` in seed 4.
