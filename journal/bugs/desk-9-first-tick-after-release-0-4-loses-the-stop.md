# desk-9: The first tick after the upgrade from release 0.4 loses the periods of the stop

**Status:** open

**Class:** other broken promise

## How it showed

An independent tester of the operator's commands (a model) found it on real processes. A node of release 0.4 was stopped for 10 s and came back with release 0.5. No run's `elapsed` had 8 s of those, against T4.

## Cause

Release 0.4 stored no last turns, so each row's first run stands for one interval.

## Why it is open

That release stored only each tick's last run that changed something. To count from that would pay again for the idle runs since then, for the runs of a row in its earlier zone, and for any time in which the game lacked the tick.
To count from the zone's last commit would avoid those, but a checkpoint has only that commit's logical timestamp, which need not be the time. No fix was built.

## Test

`the_first_run_after_an_upgrade_from_release_0_4_stands_for_the_stop` in `crates/shard/tests/shard/ticks.rs` is expected to fail.
