# desk-3: A following feed skipped all changes to a table that was made anew

**Status:** fixed

**Class:** lost data

## How it showed

An independent tester of the operator's tools (a model) found it on real processes. `score` was renamed, and a new `score` was declared. The follower printed nothing of it and went on saving its cursor, so two runs had two of five scores.

## Cause

The names were looked up once, at the command's start.

## Fix

They are looked up in each game that the reader meets, as in [season-16](season-16-feed-turns-to-another-table.md).

## Cost

None.

## Test

`a_feed_keeps_its_table_when_another_takes_its_name_and_prints_both`, in `crates/zonedb/tests/cluster/backup/history.rs`.
It was seen to fail with the names looked up afresh at each start, before it reaches its follower. So only the script was seen to fail for a follower.

The finder's script failed on `5362233a`, and now holds: the two runs print all five scores.
