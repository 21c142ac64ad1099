# disks-7: The only replica ignored a rollback that its peers reported

**Status:** fixed

## How it showed

An independent tester of durability (a model) rolled back the directory's node in a world with one replica. The node logged that its folder was old, and a count went from 51 to 2 all the same.

## Cause

The node asked only those with which it shared a group, and there were none. A replica that had caught up ignored the evidence, and a leader has always caught up with itself.

## Fix

A start asks [every node](disks-11-start-does-not-ask.md), and the excuse is gone. That showed a third cause: a replica that had started ended its new doubt at once, because its log reached its old floor. A doubt now drops the floor.

## Test

`the_only_replica_stops_when_peers_report_its_rollback_however_late`, in `crates/node/tests/node/old_disks.rs`.

## Cost

Evidence that comes late makes a replica inquire again, even if it has caught up from the others meanwhile.
