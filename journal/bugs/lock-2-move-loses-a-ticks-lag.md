# lock-2: Moving a world can drop time from a tick's `elapsed`

**Status:** fixed

## How it showed

The developer of the export of ticks (a model) listed the first case, and an independent tester (a model) found the second by reading.

## Cause

An `everyZone` that lags behind other zones at the export loses that lag, since the new world's zones need not be the old ones ([moving-a-world.md](../moving-a-world.md)).
A row that is loaded after the real game's publish, under `zonedb publish --pause`, does not keep its last turn, so its next `everyRow` does not cover the time since.

## Fix

| Option | Verdict |
|---|---|
| Refuse the export while a zone lags | A pause reaches zones at slightly different times and holds each where it is. With a quick tick and many zones, no export would ever be taken |
| Let paused zones catch up to one time | A zone that hears late of the pause has already passed that time |
| **Each new zone continues the old zone that held its centre** | Chosen. It is exact for the same grid, and for any zone that lies within an old one. A zone that joins several has no single last turn to continue |

A world also remembers the clusters whose rows it took under `--for-load`. Later rows of those keep their last turns, with or without a pause. The rows of any other export are still owed nothing.

## Test

`a_zone_that_is_behind_and_a_row_that_comes_late_lose_no_time_in_a_move` in `crates/zonedb/tests/cluster/backup/moving.rs`.
