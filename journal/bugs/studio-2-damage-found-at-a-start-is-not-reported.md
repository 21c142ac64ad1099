# studio-2: Damage that a node finds at its start reaches no metric, alert or status

**Status:** fixed

## How it showed

An independent tester who worked as a studio would (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

- **Class:** PROMISE. **Takes:** one ordinary fault. **Script:** `2_damage_found_at_a_start_is_not_reported.py`.
- **Promise:** "`zonedb_damage_found_total` rises: A disk is full, is failing or has lost data" (`docs/operating/monitor.md`). `docs/operating/repair.md` says to replace such a disk, also where "A starting node copies the data from others".
- **Seen:** A node started, found its log corrupt, and caught up from the others. All three metrics of disks stayed 0, no alert on disks was raised, and the node was `up`. Only its own log said so. 3 of 3 runs. The same damage under a running node, the control, raised `ZonedbDiskLosesData` in 2 of 2.
- **Cause:** `mend_damage` in `crates/server/src/node/driver.rs` publishes only `scrubber.found()`. What `crates/storage` finds at a start, in the whole log or in one replica's, is not counted.
- **Elsewhere (from reading):** Checkpoints that are damaged at a start, and a folder that comes back empty or rolled back.
- **Direction:** Count these too. A counter that begins at 1 may not make `increase` rise, so a gauge of the time of the last damage is safer. Show it in `zonedb status`.

## Fix

`zonedb_started_damaged` is 1 for an hour after a start at which the log was lost or set aside, or a replica's log or checkpoint was corrupt. It raises `ZonedbDiskLosesData`. `zonedb status` shows the replicas that are catching up, and forgets repaired damage, as it does for a running node. A wholly empty folder raises nothing, because that is also how a new disk arrives.

## Test

`a_log_that_is_lost_at_a_start_and_a_hung_disk_reach_the_metrics` in `crates/zonedb/tests/cluster/monitoring.rs`. The tester's script holds.

## Cost

None.
