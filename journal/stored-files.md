# Lost files, foreign files, and shards that do not commit

**The problem.** A node trusted whatever it found in its folder, and a running node read nothing from it. An operator who tried the obvious mistakes found four results.
Deleted files were never noticed. A shard whose checkpoints were all deleted came back empty and was reported whole. Another cluster's checkpoints were served as this world's rows.
A log file that was cut to its header aborted the node at every start. The checksums covered each file's contents, but not whose the file was or whether it was there at all.

## Each file says whose it is

Every stored file begins with a label that names its node, its disk and its cluster (`crates/format/src/label.rs`). The checksum also covers the file's name, so a file under
another shard's name fails too. A cluster id alone would be simpler, but a staging world has its original's cluster id and another history. So a folder that is opened at a new address draws a new
disk number and labels its files again. The same step converts folders of format 2, and it can be repeated after a crash.

`identity.toml` has a checksum as well. Where the identity and the whole log disagree, the node cannot tell which is its own, so it refuses to start and destroys nothing.

## The log says which files it has

raft-engine takes the files that it finds for the whole log. A manifest now lists them, each with the length that it must have at least. A file is listed before it is written to and
unlisted before it is deleted, so a crash never leaves a listed file missing.

A running node checks every second that its files are still there, and writes a missing one again from memory. A restart would be simpler, but it would throw away what may be the last good copy.

The log was at first written again only across a restart of the node's core, and a restart waits for every other voter. So while a voter was away the node
put the repair off, and went on acknowledging writes to a deleted file. A test lost 1,000 committed rows of 2,000 that way. Restarting at once would have been safe,
but would have stopped the shard until the voter came back. Now the disk replaces its log under the running core (`Disk::repair`). It finishes the writes that it has,
stores a transcript of the core's memory as of the last of them, and only then takes the next. To the core that is one slow sync, so nothing is acknowledged meanwhile.
The new log gets new threads, because raft-engine caches a block for each thread by file number. If the repair fails, the disk has failed, and the node stops acknowledging.

A shard is founded only before the world has a game. So a shard whose replicas have all lost their files waits and says so, and never begins again empty.

## A shard that does not commit

`zonedb status` used to ask whether each shard had a writer and its replicas, and a stopped zone had both. A check for each known cause would miss the next one. So a leader tests progress itself
(`crates/node/src/replica/progress.rs`): for 3 s it has had work and committed none, or has had requests and answered none. Only then does it look for a cause to report.

## Watching the syncs from outside

The `power_loss` switch drops what the node *believes* is unsynced, so removing `fdatasync` failed no test. `crates/zonedb/tests/cluster/syncs.rs` preloads a small library that copies each file
and folder as the process syncs it, and then starts the node on those copies alone.

`crates/storage/src/fault_tests` goes further, within one process. It stands in for the C library's file functions, and records every change and sync. Its scenes are a first start, a recovery with purges,
a repair, a reopening and a start at a new address. In each it cuts the power before every sync, keeping unsynced pages at random, and again during the recovery. It also makes every call fail in turn.
The disk must then hold exactly what it has acknowledged, or that and the one write that was under way. The log's sizes are divided by 128 for this.

## Not covered

A folder of format 2 has no labels, so a foreign file that was already in it when it was converted is taken for its own.

A deletion is noticed within about a second. If the node also crashes in that second, or before the repair has ended, it has lost its disk.
