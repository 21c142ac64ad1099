# quorum-4: A distant node kept a dead machine from being demoted, so the next restart stopped zones

**Status:** fixed

**Class:** hang or crash

Found by an independent tester of replication (a model).

## How it showed

One machine of four was 60 ms away. A near one died, and another near one was restarted ten seconds later. Four zones of 16 committed nothing afterwards.

## Cause

A demotion required the remaining majority to be better than `Health::Unwell`. That value means that a node should hand over its writers, and has five causes. Only a full or hung disk keeps a node from committing.

## Fix

The writer and the stopping node share one condition, `can_do_without_absent`: a majority is up with disks that are not blocked, and one of them is not stopping. So a slow link, a slow disk, a new address or a game that is loading no longer prevents a demotion.

Two things had followed from the old condition by accident:

- A stopping writer always had a well follower to hand over to, which then demoted. Beside a slow follower it stays the writer, so its own stop now makes the demotion urgent too.
- A cluster that stopped as a whole demoted nobody, because all were unwell. A stopping node now tells its peers so whether or not one is down, by the message that release 0.5 has, and nobody is demoted if all the rest are stopping.

## The models

This changes only when a writer proposes a demotion. The models of memberships and of the roll call have no health, and already let a writer propose one at any time, even of a voter that runs. So neither has changed for this.

## Cost

While a voter is demoted, its shard depends on the slow node, as it already did while that voter was away. That lasts for two more commits after the voter returns.

## Test

`a_node_restarts_beside_a_dead_machine_and_a_slow_one` in `crates/node/tests/node/healing.rs` has a slow link and a slow disk, with orderly stops and crashes. It failed without the fix.
`nobody_is_demoted_beside_a_disk_that_has_hung` and `a_cluster_that_stops_as_a_whole_demotes_nobody` guard what must not change, and pass without it too. The finder's script holds, also with `--crash`.
