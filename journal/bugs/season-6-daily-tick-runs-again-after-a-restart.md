# season-6: A daily tick takes effect in the middle of the day, after an orderly restart

**Status:** fixed

**Class:** wrong answer

## How it showed

An independent tester of a game's life over a season (a model) found it on real processes. A tick of midnight changed nothing in a quiet zone. After a rolling restart it ran again, and took a house in the afternoon. It was known as k-tick-repeats.

## Cause

The turns of runs that change nothing were noted only with the zone's next transaction.

## Fix

An empty transaction follows such runs if the tick's interval is a minute or more, at most once a second (`crates/shard/src/writer/unlogged.rs`). A writer that hands over makes one for any interval.

## Cost

A quiet zone with such a tick commits once in each of its periods, or once a second while a pass lasts. After a crash, a faster tick may still repeat an idle run within its period, as T1 says.

## Test

`a_daily_run_that_changed_nothing_in_a_quiet_zone_is_not_repeated_by_the_next_writer` in `crates/shard/tests/shard/ticks.rs`, and `a_writer_that_hands_over_leaves_no_idle_run_to_be_repeated` in `crates/node/tests/node/slow_scripts.rs`. The first fails without the fix, and the second was not run without it. The finder's script failed before the fix, and holds with it.
