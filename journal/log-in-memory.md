# The retained log is in memory

**Problem.** Resumes need the last 60 s of every shard, followers catch up from the same entries, and a core may not wait for a disk.

**Options** (reasoned; only the first was built).

| | Cost | |
|---|---|---|
| All of it in memory, as shared bytes | The retention times the write rate | The disk is written, and read only at start. A feed is an index into it |
| A cache, with reads as effects | Little memory | Every reader gets a "waiting for the disk" state, and a storm of 50,000 resumes becomes random reads beside the syncs |

**Measured.** In `faults.toml` (16,000 calls a second on nine nodes, 130 s, so past the retention) the largest node peaked at 425 MiB.
A shard declines calls rather than let its log pass 2 GiB.

Entries are opaque to the disk, which made its interface five operations, and the simulator's disk twenty lines. Their age is counted on
the replica's own steady clock from when it got them, so no clock can shorten the retention. After a restart the past is kept
for up to twice as long.

**Checkpoints** exist only to let the log be trimmed. One is taken when the oldest entry that the last does not cover nears the
retention, at a random fraction of it so that shards do not stay in step, and not at all while the log is under an eighth of the last one's size.

**A wrong guess.** A picture for a feed began as the checkpoint's frozen copy of the shard, books and all, and each reader decoded each
entry into three reference-counted slices. With gateways opening feeds faster than they could take them, `record::decode`, `Bytes` cloning
and cloning of maps were 14% of a node's profile. Now a picture copies only the rows that its reader's sieve passes, entries are read in
place, and consecutive entries go to a gateway as one batch.
