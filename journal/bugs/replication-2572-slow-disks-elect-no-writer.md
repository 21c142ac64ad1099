# replication-2572: If all disks of the directory or of an idle shard turn slow, it can be left without a writer

**Status:** fixed

## How it showed

An independent tester found it on real processes. A sync began to take 2 s on the directory's three nodes, on the writer's first, and on the others at most 0.3 s later. All three stayed up.
After 15 s, `zonedb status` said that the directory was down in 15 runs of 15. A publish then failed in 13 of them, with the misleading advice to start a majority of the directory's nodes.
With syncs of 1.5 s it was down in 8 runs of 8, with 1 s in 5 of 8, and with 0.5 s in none. If the followers' disks turned slow first, it kept its writer in 8 runs of 8.

No data is lost, and the directory was whole 6 s after its disks recovered. No promise plainly covers it, since L1 applies only once the fault has ended. The code before the latest fixes has it too.
It is the likely reason why a dead gateway was still listed after 120 s in one run for [backup-2460](backup-2460-marks-stall-a-slow-directory.md).

**Ordinary shards have it too, if they are idle.** We saw that on the nodes' cores, with three nodes and four seeds for each setting, and did not try it on real processes.
The table gives the time without a writer in the first 60 s, when the followers' disks turned slow together with the writer's or 0.2 s later.

| A sync takes | The directory | An idle shard | A shard that is taking calls |
|---|---|---|---|
| 1 s | 7 to 15 s | 7 to 15 s | None |
| 2 s | 20 s or more. In 2 runs of 8 it had no writer at the end | 16 to 37 s | None |
| 3 or 5 s | It had no writer at the end, in 16 runs of 16 | The same | None |

With a gap of 1 or 2 s, some runs of the directory and of the idle shard lost their writer too. The busy shard was never seen without one, in 92 runs with gaps of up to 2 s and a look every second.
No group lost its writer if its followers' disks turned slow 1 s before the writer's. Each had a writer 10 s after the disks recovered.

## Cause

This comes from reading the code, and has not been confirmed. The writer finds its disk slow first, and `flee` in `crates/node/src/replica/reshape.rs` hands over to a follower that still seems well.
A vote then needs syncs that outlast the election's timeout, which stops doubling at 2.4 s (`DOUBLINGS_MAX` in `elections.rs`).

## Fix

Every header says how long its sender's disk takes to sync. An election that is under way is given four of the quickest majority's syncs on top of its timeout, without a cap.
The writer may still hand over to a follower whose disk is about to be found slow, which now costs one election.

## Test

`the_directory_has_a_writer_after_all_disks_have_turned_slow` and `a_shard_has_a_writer_after_all_disks_have_turned_slow`, in `crates/node/tests/node/bad_disks.rs`.

## Cost

Two bytes in each header. A sync of under 50 ms counts as zero, so elections on healthy disks are as before.
