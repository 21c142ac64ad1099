# backup-25: After the agent's clock was set back, `--at` refused moments that `verify` listed

**Status:** fixed

## How it showed

The clock was an hour ahead for 10 s. `--at` refused 10 of 26 moments.

## Cause

One binary search ran over times that were not in order.

## Fix

Two catalogs show whether the time rose steadily between them, because the time that has passed then equals the time that was covered. The search splits the backup into such runs, and takes the latest time that is not after the one asked for. It needs no new format, so it works on old backups.

## Test

`every_moment_is_found_although_the_clock_was_wrong_for_a_time`, in `crates/backup/tests/moments`

## Cost

`--at` reads about 80 more segments for each gap in a backup of a week.

## Review

An independent review reran the first case on real processes, and it held. It tried no variant.
