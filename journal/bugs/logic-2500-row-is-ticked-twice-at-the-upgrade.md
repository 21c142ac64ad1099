# logic-2500: A row can be ticked twice in the period of the upgrade from release 0.2

**Status:** fixed

## How it showed

The fixer of [logic-1201](logic-1201-tick-changed-tables-before-the-upgrade.md) found it by reading. An independent tester found the first case too, and named it logic-2480. Both cases have since been shown on real processes that were upgraded from commit 501c02f.
In each, a daily `everyRow` had paid a player 100 gold under release 0.2, and the player had 200 later that day, which breaks T1.

1. The player crossed a border before the upgrade. Its new zone paid it again when it started.
2. Before the upgrade, a publish shortened the interval to 1 s, and that tick's last run to take effect was for a row with a lower key. After the upgrade, and before the tick took effect in that zone again, the player crossed a border, and the daily tick came back.

Only a period that had begun by the upgrade is affected. Release 0.2 allowed both cases, since it promised one run for a row only within one zone.

## Cause

Release 0.2 kept one record for each tick in a zone: the period and the row of its last run. A row took nothing along over a border, and a run at another interval replaced the record.

## Fix

The map has the time of the upgrade, and no `everyRow` runs in a period that began before it ([Ticks](../ticks.md#the-period-of-an-upgrade)). No later release can undo a second run that release 0.2 made itself.

## The earlier fix, which is deleted

The data does not say whether a row has had its run, so a cure must skip rows that may not have had it. T1 allows that. Skipping the period for every row was considered and not built, since it would end every pass that the upgrade interrupted.

The data does say whether a row has ever crossed a border, and only such rows are at risk. They are now left out of one period: the one in which their zone made its last transaction before the upgrade (`tick_upgrade.rs`).
This uses the list of [logic-1201](logic-1201-tick-changed-tables-before-the-upgrade.md), which goes ahead of the rows that leave a zone, so it cures the second case too. A zone that never ran a tick lists those that the game declares at the upgrade.
A zone knows that it was upgraded because it has records of ticks or of journeys but no list. This release writes an empty list before the first such record, so a world that was not upgraded skips nothing.
Rows that crossed before the upgrade are not told apart from those that cross later in that period, as the tester had proposed. That would need a mark on each row as it moves on, and such marks caused [logic-1481](logic-1481-walker-ends-a-pass.md) and [logic-1582](logic-1582-periods-of-deleted-rows-fill-memory.md).

On real processes, with release 0.2 killed, the tester's two players who had crossed end with 200 gold without the fix, and with 100 gold with it.

**What is left.**

- Release 0.2 can make the second run itself, whenever a zone gets a new writer. That happens while its nodes shut down in order. With the tester's script, which sends SIGTERM, one player still ended with 200 gold in five runs of six. In the two of those that recorded the time of each run, the second was made before release 0.2 had exited. No later release can prevent that.
- A zone that never ran a tick does not list it if the game lacks it at the upgrade. If the tick comes back in that period, it can run again for a row that had crossed.
- A row that is in transit at the upgrade is not covered if its destination has held no row that had crossed a border and has not run the tick, or has made no transaction in that period. This is known only from reading the code.

## Test

In `crates/shard/tests/shard/ticks.rs`, `a_row_that_crossed_a_border_is_not_run_again_if_its_tick_was_unpublished_during_an_upgrade` failed with the earlier fix. It and the other tests of upgrades there start from checkpoints that commit 501c02f wrote.
`the_directory_gives_a_map_of_an_earlier_release_the_time_from_which_rows_are_ticked_once` is in the node's tests.
`a_row_that_release_0_2_has_not_run_is_run_in_the_period_of_the_upgrade` shows the cost, and is expected to fail.

## Cost

Every row that had not had its run in the period of the upgrade misses that one period. Release 0.3 has the time in its map already, so an upgrade from it skips nothing.

## Review of the earlier fix

An independent tester could not make a new world look upgraded, and found [logic-2580](logic-2580-idle-zone-takes-a-new-tick-for-old.md). The changed tests were judged stricter.
