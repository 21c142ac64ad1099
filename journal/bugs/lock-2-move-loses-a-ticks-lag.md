# lock-2: Moving a world can drop time from a tick's `elapsed`

**Status:** open

## How it showed

The developer of the export of ticks (a model) listed the first case, and an independent tester (a model) found the second by reading. Neither has been run.

## Cause

An `everyZone` that lags behind other zones at the export loses that lag, since the new world's zones need not be the old ones ([moving-a-world.md](../moving-a-world.md)).
A row that is loaded after the real game's publish, under `zonedb publish --pause`, does not keep its last turn, so its next `everyRow` does not cover the time since.

## What is left to try

Refuse the export while a zone's tick lags, and let a late load set its rows' last turns.

## Test

None shows it.
