# logic-1201: A row is ticked twice in one period if its tick went to another table before the upgrade

**Status:** fixed

## How it showed

An independent tester found it on real processes, while attacking the fix of [logic-702](logic-702-row-is-ticked-twice-after-a-rollback.md). On release 0.2 a daily `everyRow` paid a player 100 gold, and a publish then gave its name to a tick of another table.
The cluster was upgraded, the player crossed a border, and the first tick came back on the same day. The player then had 200 gold, which breaks T1.

## Cause

For a tick that an earlier release had run, a zone took the table from the last run. Release 0.2 had already replaced that run.

## Fix

The first attempt was built and undone. A tick that an earlier release had run counted as having run for every table, so every departing row took its periods along. The test then passed, and so did the tester's scene.
But that changed every upgraded world that has ticks. A walking player could end another table's pass ([logic-1481](logic-1481-walker-ends-a-pass.md)). Carrying the periods with the tick's declared interval cured most of that,
and made zones keep a record of each deleted row for a whole interval ([logic-1582](logic-1582-periods-of-deleted-rows-fill-memory.md)). Both are worse than this bug.

The second attempt keeps nothing for each row (`tick_upgrade.rs`). At the upgrade a zone lists each tick that it has run, with the table of its last run and the time of the zone's last transaction.
A tick of that name for any *other* table then runs no row in a period that had begun by that time. A writer sends the list to another zone once, ahead of the first rows that it sends there, and that zone adds it to its own.
A tick that has kept its table is never affected, so logic-1481 does not come back.

**What release 0.2 did not record.** That release allowed a row that crossed a border to run in both zones, and kept no record of it. A row that had left its zone *before* the upgrade could therefore still have a second run in the period of the upgrade.
So could a row whose run release 0.2 forgot because a publish changed the tick's interval. Both are [logic-2500](logic-2500-row-is-ticked-twice-at-the-upgrade.md), whose fix extends the list to rows of the tick's own table.

## Test

`a_row_is_not_run_again_in_the_same_period_if_its_tick_went_to_another_table_before_an_upgrade`, in `crates/shard/tests/shard/ticks.rs`, fails without the fix. The tests of logic-1481, logic-1582 and logic-1583 still pass.
On real processes that were upgraded from release 0.2, the player ends with 200 gold without the fix, and with 100 gold with it.

## Cost

Logs and checkpoints have a new record, and there is a new kind of envelope. In an upgraded world that has ticks, each writer sends one such envelope to each zone to which it sends rows, and another whenever its list changes.
If a tick's name has ever changed tables, rows that had not had their run can miss the period of the upgrade.

## Review

An independent tester ran six soak tests on real processes, with kills, pauses, backups and restores, on worlds that were new or upgraded from release 0.1 or 0.2. All held. The tester judged the changed tests to be at least as strict as before, and showed logic-2500 on real processes.

## Later

`tick_upgrade.rs` and its list are deleted. No `everyRow` runs in [the period of an upgrade](../ticks.md#the-period-of-an-upgrade) at all, whatever its name.
