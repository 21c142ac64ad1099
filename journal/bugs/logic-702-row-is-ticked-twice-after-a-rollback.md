# logic-702: A row is ticked twice in one period if it crosses a border while a publish has taken the tick out

**Status:** fixed

## How it showed

An independent tester of the core found it on real processes. A daily `everyRow` paid two players 100 gold each. A publish took the tick out, one player walked into the next zone, and another publish brought the tick back on the same day.
That player then had 200 gold, which breaks T1. Its fixer found two more ways by reading: the tick may go to another table for a while, or a publish may lengthen its interval after the row has moved.

## Cause

A departing row took along its periods only for the ticks that the present game declared for its table, and dropped any others that it carried.
The next zone also looked only for a period that began when its own did, although a zone that had kept the row would have skipped any that overlapped.

## Fix

A zone records for which tables each tick has taken effect, and with which interval. A departing row takes along its periods for every such tick of its table, and keeps all that it already carries (`tick_turns.rs`).
The next zone compares periods for such a row as it does for its own.

A tick that is gone is never forgotten, because no time would be safe: T1 holds however far apart the zones' clocks are.

Earlier releases made no such record, so at first the bug remained for a tick that had not taken effect in a zone since the upgrade. They did record each tick's last run, with its row, and the zone now takes the table from that.
It writes the record before a run for another table replaces that last run. The interval is not known, and is not needed to tell whether a period has been had.

## Test

`a_row_that_moves_while_its_tick_is_gone_or_changed_is_not_run_again_in_the_same_period`, `a_row_is_not_run_again_in_the_same_period_if_its_tick_last_ran_before_an_upgrade` and `a_row_that_has_moved_is_not_run_again_in_a_period_that_a_publish_has_lengthened`, in `crates/shard/tests/shard/ticks.rs`.

## Cost

Logs and checkpoints have a new record. A tick that has been removed or renamed goes on costing what it did in each move of a row of its table: its name and about 25 to 130 bytes.
If such a tick last ran before the upgrade, the next zone soon takes the row's period for its own, so all its rows skip that period should the tick come back within it.

## Review

An independent tester upgraded real processes from release 0.2 in five ways. Four held, and the fifth is [logic-1201](logic-1201-tick-changed-tables-before-the-upgrade.md), which has since been fixed.
