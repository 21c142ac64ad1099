# Faults that are real, and out of reach

**The problem.** Killing a process leaves its unsynced writes in the kernel, so a test that only kills would pass a node that
never synced. Tests need power cuts, full and slow disks, and partitions, on any developer's machine. And none of
this may be reachable on a real cluster.

**Options** (reasoned, not measured).

| | Against |
|---|---|
| `dm-flakey`, FUSE, `iptables`, `tc` | They need root, and Linux |
| `LD_PRELOAD` | A second build in C, and it must guess which files matter |
| A cargo feature | What is tested and measured would not be the binary that is shipped |
| An operator's order | One leaked token could cut the power of every node |
| **Lines on standard input, with `--testing`** | Faults inside the process cannot show what a kernel or a disk does wrong |

Only a process's parent can write to its standard input. The process also exits when that closes, so a test that crashes
leaves nothing running.

| Line | Effect |
|---|---|
| `power_loss` | Every file is cut back to its last sync. The process prints `powerless`, and freezes with its sockets open |
| `disk_full on\|off` | Writes, syncs, renames and deletions fail with `ENOSPC`, for the log and checkpoints alike |
| `slow_disk MS` | Each sync waits first. A new value applies to a sync that is waiting |
| `isolate both\|in\|out\|off` | Messages to or from other servers vanish. Operators are spared, so that a test can watch |
| `slow_net MS` | Messages to other servers leave later, in order |

Keeping track of unsynced bytes is not for tests alone: a node drops them in the same way after a real failed sync.

**A stalled disk is a breakpoint.** With `slow_disk 3600000` on a zone's three nodes, its writer runs a transaction that cannot commit.
`tests/cluster/moves.rs` walks a move from step to step that way, and kills either end at each, with no hook in the cores.

**What they do not do.** A power cut drops all unsynced bytes, never some: torn writes are made by the tests themselves, and by
the simulator. A rename and the sync of its folder are one step. `isolate` loses messages for good, where TCP would deliver
some of them late, and it leaves connections up.
