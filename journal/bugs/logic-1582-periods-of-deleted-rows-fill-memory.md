# logic-1582: In an upgraded world, zones keep a record of every deleted row that has crossed a border

**Status:** fixed

## How it showed

An independent tester found it on real processes, while attacking a first fix of [logic-1481](logic-1481-walker-ends-a-pass.md). No release had it.
A world with four daily `everyZone` ticks was upgraded from release 0.2. After 162,000 rows had crossed a border and been deleted, its nodes held 235 MB and rising, against a steady 76 MB.

## Cause

An attempt to fix [logic-1201](logic-1201-tick-changed-tables-before-the-upgrade.md) had every row carry the periods of every tick that release 0.2 had run. With the ticks' own intervals, each such record was kept for a day.

## Fix

Both changes were undone, and logic-1201 was later fixed in another way.

## Test

`a_tick_of_the_zone_makes_no_zone_keep_a_record_of_rows_that_have_crossed_a_border_and_been_deleted`, in `crates/shard/tests/shard/ticks.rs`.
It failed with both changes rebuilt from their description: after 100 deleted rows, two zones' checkpoints held 8,741 bytes, against 5,149 bytes without the changes.

## Cost

See logic-1201.
