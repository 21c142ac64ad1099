# quill-6: After a move, a reloaded line fired its timer again

**Status:** fixed
**Class:** wrong answer

## How it showed

An independent tester of the operator's tools (a model) moved a world, played, and brought a deleted row back with its line from the move's export. One harvest of 100 paid 200. The tester also saw that `zonedb share` had no check for overdue timers at all.

## Cause

A load asked for [`--fire-overdue`](k-load-twice.md) only if the line came from a relative of the world, and a move makes no relatives.

## Fix

Once a move has ended, every exported line counts as one of the world's own past. To ask only whether the world has taken over from that cluster would miss the first of two moves in a row, and that cluster's own restores. `share` has the same rule and flag, for the rows that it creates. `zonedb dev` does not ask.

## Cost

In a moved world, a late load with overdue timers needs the flag, and so do lines from a world that it never had.

## Test

`a_line_of_a_moves_export_does_not_fire_its_timer_again_unasked` in `crates/zonedb/tests/cluster/backup/reloading.rs`, and `a_shared_row_gets_its_exported_timers_just_when_it_is_created` in `phases.rs` there. The second used to expect the timer to fire twice without a flag, and now expects the refusal first. Both were seen to fail without the fix. The finder's script holds unchanged.
