# One log and one sync for a node

**The problem.** A node holds a thousand replicas or more, has one processor, and must sync before it
acknowledges. A sync costs about 0.1 ms of processor and 0.3 ms of waiting, so there can be a few thousand a second,
however many calls there are.

**What we do** (`crates/storage/src`). The core hands over one write a turn, for all its groups. A thread takes every
write that is waiting, makes one raft-engine batch of them, and syncs it. There is no timer and no batch size to tune:
an idle node syncs at once, and a busy or slow one syncs more at a time. Checkpoints and the purging of old files have a
second thread, at a lower priority. Messages to followers leave before the write is handed over, so that on one
processor the syncs overlap (reasoned, not measured).

## How a file grows

Append and `fdatasync`, 1,500 times each, taking turns, on ext4 in a 32-core virtual machine that was busy with other work.

| The file is | 200 B: median | processor | 4 KiB: median | processor |
|---|---|---|---|---|
| grown by each write | 379 µs | 122 µs | 625 µs | 196 µs |
| **lengthened ahead, with a hole** | **300 µs** | **94 µs** | **498 µs** | **151 µs** |
| allocated ahead (`fallocate`) | 301 µs | 92 µs | 502 µs | 145 µs |
| written before, as a recycled file is | 355 µs | 135 µs | 409 µs | 151 µs |

We had guessed that recycled files would be twice as fast. They were slower for small writes and a fifth faster for large
ones, which is within that machine's noise. Without recycling a file is only ever appended to, so "drop what is not synced"
is one truncation. That is what [the test switches](test-switches.md) and recovery from a failed sync both rest on.

## What raft-engine 0.4.2 needed

| Found by | What it does | What we do |
|---|---|---|
| Fuzzing | No checksum covers the alignment in a file's header. One flipped bit made it allocate until the process aborted, as it would at every start | Ours is always 0, so we put it back before opening |
| Reading | A failed sync panics, so a full disk would stop the process | Our file layer remembers the error, reports success, and fails all that follows. The log asks it before acknowledging |
| Reading | Its cache of the last block is per thread and keyed by file number, so a reopened log could be read from the old one | Recovery reads on a new thread |
| Reading | A trim is not kept when its file is purged, so rewritten records can come back | Each group stores its trim point as a value |
| Reading | Every tenth purge or so copies the old records of busy groups, which are about to be trimmed anyway | Purge only when the log has doubled, and then [until it has shrunk](ten-minutes.md#the-disk) |
| Reading | After a kill it reads writes that were never synced, and takes them for durable | Every file is synced as it is opened, and the ends of the newest are written again, since a sync may have failed |
| Failing each call in turn | It takes an error for a missing or torn file, and syncs the folder itself, with a panic on failure | We keep [a patched copy](../vendor/raft-engine/README.md) |

Our first rule for purging also counted a purge that had done nothing, and let a log with 5 MiB wanted grow past 128 MiB.
`a_trimmed_log_gives_its_room_back_and_keeps_what_is_quiet` caught it.

## Damage

**An error is never evidence about a file's contents, recovery never cuts or deletes what was synced, and what cannot be understood is set aside and reported.**
`disk/tail.rs` decides where the newest files end, and raft-engine may cut nothing.

| Where | What happens |
|---|---|
| The newest file's last batch, after a crash | It cannot be told from a torn write, so it is cut off, with a warning. That makes an older disk, which every start suspects anyway. A node with a shard's only replica marks each sync in a second file, and so does tell them apart |
| A purge's copy that the manifest does not cover yet | The copies end there, and the originals count |
| A copy's records, whose originals are still in an earlier file | They are written again from those, if that gives the stored checksum |
| Any other batch's records | The groups that have records in it are cleared and copied from other replicas |
| A checkpoint | A copy goes to `corrupt/`, and the group is cleared and copied |
| The frame of any other batch | Nobody knows whose it was. Log and checkpoints go to `corrupt/`, and the node starts empty |

That is at a start. With one replica there is nobody to copy from.

**A running node checks its files** every ten minutes, at 4 MiB a second and past the kernel's cache. A checkpoint holds its own checksum. For the log's
files we keep a running one as they are written, since raft-engine checks a file only as it opens it.

What is damaged is written again **from memory**, which holds everything. Our first version restarted the node from the damaged log, to be mended
by the others as above. A review showed that this throws away a good copy, and that two bad disks could take turns to throw away the last.
Now the node hands over, writes a new log beside the old, swaps them and restarts. It waits until every voter is there, only because a restart would.

Two later findings had one cause, which was that the node still gave its memory up too easily. It exited on SIGTERM without the repair. And it made one
attempt, which failed on a disk with no room for two logs, after which it started empty. Now it repairs before it exits, deletes the damaged log
first if it must, and tries until it succeeds. One gap remains: while a voter is away, a node with a deleted log goes on acknowledging writes that a crash would
lose. It shows as `DAMAGED` meanwhile. Writing the log again without a restart would close that gap.

## A full disk

A failed write stops the core, and a stopped core trims nothing. So a disk that the node's own log had filled stayed full. Replicas write the same
entries, so that would strike all three at once. We thought of a spare file to delete, but a restart starts the retention afresh, and the load would
fill the room before anything expired (reasoned). **So the log stops short.** When less than a quarter of its size is left, the node is *cramped*: it
hands over, takes no new entries, and goes on with checkpoints and trimming. Old files are purged once half the log is unwanted.

Three nodes, each on a 200 MiB `tmpfs`, with 25 s of retention and a timer that writes 9 MiB a second, for 100 s. One run each, by hand:

| | Most used | Transactions | At the end |
|---|---|---|---|
| Before | 200 MiB | 2,093, all in the first 25 s | All three disks failed |
| Now | 165 MiB | 5,058, between pauses of up to 18 s | All up, with no failed write |

The room was then looked at only once a second, and a purge could take the last of it. Now the log measures the room as it writes and keeps a reserve. A purge
whose copies do not all fit beside that goes one file at a time (`crates/storage/src/purger.rs`). The commit index is stored too, so nodes that all restart while cramped can still trim.
A disk that something else fills still fails and waits for an operator.
A node that is *started* on a full disk exits and says so.

The tests fill a disk by a switch. Once, by hand, a node's folder was put on a 24 MiB `tmpfs` that was then really filled during a
load. The load finished, the node gave up its writers and said why on `/ready`, and it was back within five seconds of the room being freed.
