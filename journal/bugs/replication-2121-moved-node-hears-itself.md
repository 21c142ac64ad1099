# replication-2121: A node that moved at its first start after release 0.1 took itself for a copy

**Status:** fixed

## How it showed

An independent tester killed three nodes of release 0.1, and started them on this release with two at new addresses. In some runs the two exited with "node N is running in another process", though none was, and their folders got a `fenced` file. The cluster stayed down, and no data was lost. It never happened without the upgrade.

## Cause

A process that is still probing sends heartbeats to the directory's writer, for the readings of the clock in them. They carry the default incarnation, which is the least. If the writer has dialled the process as one of its seeds, they arrive under the node's id, because a node answers under its id even while it probes.

A witness normally has a greater incarnation of that node on its disk, and ignores them. A folder of release 0.1 has no incarnations, so the witness accepted the heartbeats, and answered the next probe with the news that it had just heard from the node.

So the bug needed the map's directory writer to be a node that kept its address. Arranged that way, it showed in 3 of 3 runs on real processes.

## Fix

A packet with the default incarnation no longer counts as hearing from its node. A process that has ever held the id has a greater one, so the evidence against a real copy is the same as before. The order of incarnations, which [replication-15](replication-15-old-machine-ousts-replacement.md) rests on, has not changed.

If an earlier build has marked a folder in this way, make sure that no other process runs as that node, delete the `fenced` file and start the node again.

## Test

`nodes_that_move_during_the_upgrade_do_not_take_their_own_heartbeats_for_another_process`, in `crates/node/tests/node/fencing.rs`, fails without the fix. On real processes, the arrangement above held in 12 of 12 runs after the fix, and so did the tester's own case.

## Cost

None.

## Review

An independent tester saw the bug on the earlier code and not on this. In five upgrades with a second process under one id, exactly one survived and no call was lost.
