# logic-2500: A row can be ticked twice in the period of the upgrade from release 0.2

**Status:** open

## How it showed

The fixer of [logic-1201](logic-1201-tick-changed-tables-before-the-upgrade.md) found it by reading. Both cases have since been shown on real processes that were upgraded from commit 501c02f.
In each, a daily `everyRow` had paid a player 100 gold under release 0.2, and the player had 200 later that day, which breaks T1.

1. The player crossed a border before the upgrade. Its new zone paid it again when it started.
2. Before the upgrade, a publish shortened the interval to 1 s, and that tick's last run to take effect was for a row with a lower key. After the upgrade, and before the tick took effect in that zone again, the player crossed a border, and the daily tick came back.

Only a period that had begun by the upgrade is affected. Release 0.2 allowed both cases, since it promised one run for a row only within one zone.

## Cause

Release 0.2 kept one record for each tick in a zone: the period and the row of its last run. A row took nothing along over a border, and a run at another interval replaced the record.

## Fix

None was built. What follows is an argument.

In the first case, the data does not say whether a row has had its run. A row that was paid and then crossed looks like one that crossed between the passes of two zones and was paid by neither, or one that a pass had yet to reach.
The log's account of each run is trimmed after the retention, which is usually far shorter than a day. So the only cure is to skip the period of the upgrade for every row of every upgraded world.
T1 would allow that. But each world would then lose the rest of a pass that the upgrade interrupted, and a daily tick would not run that day in any zone in which it had yet to run. That would harm more players than the bug does.

In the second case, the old record is the same as that of a pass which has not reached the row. A cure must again skip the period for rows that may not have had their run, though here only for those that leave such a zone.
That has not been tried. An earlier change to what departing rows take along after an upgrade caused [logic-1481](logic-1481-walker-ends-a-pass.md) and [logic-1582](logic-1582-periods-of-deleted-rows-fill-memory.md).

## Test

`a_row_that_crossed_a_border_before_an_upgrade_is_not_run_again_in_that_period` and `a_row_is_not_run_again_in_the_same_period_if_its_ticks_interval_changed_before_an_upgrade`, in `crates/shard/tests/shard/ticks.rs`, are expected to fail.
They start from checkpoints that commit 501c02f wrote.

## Cost

None.

## Review

Nobody but its author has checked the argument yet.
