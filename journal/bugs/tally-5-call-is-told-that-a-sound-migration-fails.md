# tally-5: A call was told that a sound migration fails

**Status:** fixed

## How it showed

An independent tester of the core (a model) published a migration of about 20 ms a row, and made a call that read 100 of those rows. It was rejected with "its migration fails: see `zonedb status`", but no row had failed. Start hooks logged the same.

## Cause

`Run::migrate` took any error for the migration's own, also the end of the time or memory that the migration shares with the run around it.

## Fix

Only the sweep can tell that one row's migration takes too much time or memory. A run that uses those up within a migration now ends as one that uses them up after it. Its reason says that it had to migrate rows, and may work once their migration has ended.

## Test

`a_call_whose_time_ends_in_a_sound_migration_is_not_told_that_it_fails`, in `crates/shard/tests/shard/unready_rows.rs`.

## Cost

Such a call is still rejected. A call that reads a row whose migration alone takes a whole budget of time or memory gets the new reason too, and only `zonedb status` shows that failure.
