# disks-5: Nearly full disks never drop a log that has expired, so the world stops for good

**Status:** open

## How it showed

An independent tester of disks and clocks (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

**Class:** HANG. **It takes:** plain use, on disks with little room beyond their checkpoints.

**Promise.** `docs/operating/repair.md`, `DISK FULL`: "The node takes no writes until half of its log has expired." `docs/operating/grow-and-shrink.md`: "A disk holds checkpoints of those rows, and the log back to `--retention`. Leave room for four times that log." L1.

**Seen,** with `5_full_disk_never_drops_its_expired_log.py`. The world has 16 zones of 12 MiB, and about 2 MiB of log within the retention. Each disk has 56 MiB beyond its checkpoints. After about 25 s of light writes, all three nodes are full. 45 s later the whole log has long expired, but it still takes 17 MiB, and every call is refused. It showed in 2 of 2 runs. In the control the same writes go to one zone, and all commit.

**Cause.** `consider_checkpoint` in `crates/node/src/replica/checkpoints.rs` takes a checkpoint only once a log has an eighth of the last one's size, even on a nearly full disk. Such a node takes no entries, so no log ever gets there, and nothing is trimmed. `Purger::purge` then finds the log still wanted. So a disk needs room for an eighth of all its rows, whatever the retention, and equal disks fill together.

**Elsewhere.** By reading, the least size of 16 KiB has the same effect with thousands of quiet zones.

**Direction.** While the disk is nearly full, take a checkpoint of each replica that has expired entries, those with the most first. The reserve already has room for one.

## Test

`testing/known-bugs/disks/5_full_disk_never_drops_its_expired_log.py` is expected to fail.
