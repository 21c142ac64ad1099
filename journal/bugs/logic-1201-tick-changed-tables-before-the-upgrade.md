# logic-1201: A row is ticked twice in one period if its tick went to another table before the upgrade

**Status:** open

## How it showed

An independent tester found it on real processes, while attacking the fix of [logic-702](logic-702-row-is-ticked-twice-after-a-rollback.md). On release 0.2 a daily `everyRow` paid a player 100 gold, and a publish then gave its name to a tick of another table.
The cluster was upgraded, the player crossed a border, and the first tick came back on the same day. The player then had 200 gold, which breaks T1.

## Cause

For a tick that an earlier release had run, a zone took the table from the last run. Release 0.2 had already replaced that run.

## Fix

One attempt was built and undone. A tick that an earlier release had run counted as having run for every table, so every departing row took its periods along. The test then passed, and so did the tester's scene.
But that changed every upgraded world that has ticks. A walking player could end another table's pass ([logic-1481](logic-1481-walker-ends-a-pass.md)). Carrying the periods with the tick's declared interval cured most of that,
and made zones keep a record of each deleted row for a whole interval ([logic-1582](logic-1582-periods-of-deleted-rows-fill-memory.md)). Both are worse than this bug.

Release 0.2 did not record for which tables a tick has run, so any fix must treat all its ticks alike. One could carry their periods only until the period of the upgrade has ended, but the interval of an earlier table's tick is not recorded either.

## Test

`a_row_is_not_run_again_in_the_same_period_if_its_tick_went_to_another_table_before_an_upgrade`, in `crates/shard/tests/shard/ticks.rs`, is expected to fail.

## Cost

None.
