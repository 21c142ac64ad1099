# replication-2492: A refilled replica counted as a follower before its disk had synced

**Status:** fixed

## How it showed

An independent tester suspected it from reading the code. A node whose syncs took 50 ms was restarted with an empty disk. Its replica said that it was a follower while that disk had none of the 110 entries that it had lost.
`zonedb status --check` and `/ready` go by that role, so an operator could take the next disk away while the group had one durable copy fewer than it seemed (O8). Commits never counted entries that were not synced.

## Cause

A replica had caught up once it had the entries in memory and had applied them.

## Fix

A replica notes its last write when it catches up, and reports that it is still catching up until that write is durable. Later writes do not take the role away. Elections, commits and feeds do not use this role, and are unchanged.

## Test

`a_refilled_replica_is_no_follower_until_its_disk_has_what_it_lost` in `crates/node/tests/node/repair.rs`, with syncs of 50 ms, 300 ms and 1 s. It fails without the fix.

## Cost

A node that has started becomes ready up to one sync later.

## Review

An independent tester saw `/ready` and `zonedb status --check` pass after every wipe, kill, pause and restart, with syncs of up to 150 ms. With slower disks the old and the new code behaved alike.
