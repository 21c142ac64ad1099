# studio-3: A hung disk raises no alert, and its node stays ready

**Status:** fixed

## How it showed

An independent tester who worked as a studio would (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

- **Class:** PROMISE. **Takes:** one ordinary fault, made with the documented `slow_disk`. **Script:** `3_hung_disk_raises_no_alert.py`.
- **Promise:** "`zonedb_disk_failed` ... is 1: A disk is full, is failing or has lost data" (`docs/operating/monitor.md`). `docs/operating/repair.md` lists `DISK HUNG` with failing writes.
- **Seen:** `zonedb status` said `DISK HUNG` for one node of three. 45 s later `zonedb_disk_failed` was 0, `/ready` was 200, and no alert was pending but the one that any election leaves for two minutes. 3 of 3 runs. With `disk_full on`, the control, `ZonedbDiskFailed` was raised in 2 of 2.
- **Cause:** `disk_works` in `do_chores` (`crates/server/src/node/driver.rs`) ignores the hung state that the node's report has.
- **Elsewhere:** See studio-5.
- **Direction:** Derive the metric and `/ready` from the state that `zonedb status` shows.

## Fix

`zonedb_disk_failed` and `/ready` now come from the state of the disk that the node reports to `zonedb status`.

## Test

`a_log_that_is_lost_at_a_start_and_a_hung_disk_reach_the_metrics` in `crates/zonedb/tests/cluster/monitoring.rs`. The tester's script holds.

## Cost

None.
