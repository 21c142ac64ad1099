# disks-6: A replica is never moved off a node whose writes keep failing

**Status:** open

## How it showed

An independent tester of disks and clocks (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

**Class:** HANG. **It takes:** one ordinary fault, which is a disk without room for a snapshot that its node needs.

**Promise.** `docs/operating/repair.md`: "Writes fail [...]: The node's writers move away, and after `--repair-after` its replicas do too", and "a cluster survives the loss of any one machine or disk by itself."

**Seen,** with `6_replica_stays_on_a_disk_that_keeps_failing.py`. A follower of a zone of 60 MiB gets an empty disk with 50 MiB free. A fourth node is idle, and `--repair-after` is 5 s. The node fetches the snapshot, fails and opens its disk again, about once a second. After 45 s the zone still has two replicas, and the status says "is catching up". It showed in 3 of 3 runs. In the control every write fails, and the replica is moved.

**Cause.** `Medium::recover` in `crates/storage/src/medium.rs` takes a disk to work once it holds 8 MiB, and the new core reports `Disk::Well`. One such report resets `useful` in `News::on_node_report` (`crates/directory/src/news.rs`), so the node never counts as lost. `on_piece` in `crates/node/src/replica/snapshots.rs` does not compare a snapshot's size with the room.

**Elsewhere.** By reading: any disk that fails again and again but passes the probe. Each round also restarts all of that node's other replicas.

**Direction.** Let a node count as useful only once its disk has been well for a while, as `well_from` does. Decline a snapshot that does not fit, and report the disk as full.

## Test

`testing/known-bugs/disks/6_replica_stays_on_a_disk_that_keeps_failing.py` is expected to fail.
