# season-21: A repeating timer whose handler is renamed keeps one firing's delay for good

**Status:** fixed

**Class:** wrong answer

## How it showed

An independent tester of a game's life over a season (a model) found it on real processes. A timer of 10 s that was late at its renaming fired after 14.2, 24.2 and 34.2 s.

## Cause

`retire_repeating` set the new timer for one interval from now, and forgot the times that it had used.

## Fix

The timer advances as usual, and only its name and arguments change. The story records that by a `Rewind` after the `Repeat`, which needs no new record, and the checker carries the old timer's times over.

## Cost

None.

## Test

`a_repeating_timer_keeps_its_times_if_it_is_late_when_it_takes_a_new_name` in `crates/shard/tests/shard/ticks.rs`. It fails without the fix. The finder's script failed before the fix, and holds with it.

The checker takes three requests for a renaming only if all are for the timer's row and their names agree, and the interval must stay the same. `c9_lets_a_repeating_timer_keep_its_times_only_if_it_is_renamed_and_nothing_else` in `testing/sim/tests/checks.rs` shows that. It fails with the looser checker.
