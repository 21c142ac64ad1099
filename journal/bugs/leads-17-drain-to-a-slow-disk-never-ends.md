# leads-17: A drain did not end if the disks that stayed were slow

**Status:** fixed

## How it showed

An independent tester who followed up other testers' leads (a model) drained the node of a world with one replica to a node whose syncs took 300 ms. After 50 s no writer had moved, and nothing said why.

## Cause

A writer never removes itself from its group. It handed over only to a node that was well, and a slow node would neither take over nor keep the lead.

## Fix

A writer whose replica must leave hands over to a slow voter if no other is well. That one accepts, and does not hand back to the leaver while its own disk takes entries.

The directory also moves a drained replica to a slow disk, if no node that is well can take it.

## Test

`a_drain_ends_although_every_other_disk_is_slow`, in `crates/node/tests/node/bad_disks.rs`, with one replica and with three. `a_drain_uses_a_slow_disk_only_if_there_is_no_other`, in `crates/directory/tests/plans/placement.rs`.

## Cost

None.
