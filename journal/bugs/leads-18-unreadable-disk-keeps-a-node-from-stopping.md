# leads-18: A node whose reads failed did not obey SIGTERM

**Status:** fixed

## How it showed

An independent tester who followed up other testers' leads (a model) made every read of one node fail. It passed `zonedb status --check`, and still ran 45 s after SIGTERM.

## Cause

A stopping node took an error in the check of its files for a loss, and then waited without limit until it had read them back.

## Fix

If no file is known to be lost and shards have other replicas, it gives that up after 5 s, and exits with an error. A `DAMAGED` node still waits, and so does one in a world with one replica, since its memory may be the only copy.

## Test

`a_node_whose_reads_fail_stops_when_it_is_told_to`, in `crates/zonedb/tests/cluster/disks.rs`.

## Cost

If such a node's files prove to be lost, it comes back as a lost disk.
