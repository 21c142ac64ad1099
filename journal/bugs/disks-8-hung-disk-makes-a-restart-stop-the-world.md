# disks-8: While one disk has hung, an orderly restart of another node stops all their shards

**Status:** open

## How it showed

An independent tester of disks and clocks (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

**Class:** HANG. **It takes:** one hung disk, and a restart of another node by SIGTERM.

**Promise.** `docs/operating/stopped-shards.md`: "After a stop by SIGTERM, it does without a replica that had already been away for 3 s, if the rest have kept running." The documents make a restart wait only for a node that is *away*. Whether or not a node with a hung disk counts as away, this wait is not excused. C8 breaks too, as in disks-4: the writer took the first call, and could not commit it.

**Seen,** with `8_hung_disk_makes_a_restart_stop_the_world.py`. No call commits for 35 s, though two sound nodes run. `zonedb stop-waiting 3` is refused, with "node 3 answers, so it is not lost". It showed in 3 of 3 runs. In the control node 3 is dead, and calls go on.

**Cause.** `defer_inquiry` in `crates/node/src/node/identity.rs` holds an answer until the asker's incarnation is synced, and spares only a disk that has *failed*. But that node's heartbeats go on. So `Consensus::stop` (`crates/consensus/src/stops.rs`) wants no witness, and `is_away` in `try_to_conclude` is false.

**Elsewhere.** By reading, a node that can send but not receive is never `is_long_away` either.

**Direction.** Count a voter that cannot answer an inquiry as away, both for a witnessed stop and for `stop-waiting`. Its header already says that its disk is blocked.

## Test

`testing/known-bugs/disks/8_hung_disk_makes_a_restart_stop_the_world.py` is expected to fail.
