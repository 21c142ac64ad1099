# plugs-10: `world.publish` of the running game failed the test

**Status:** fixed

## How it showed

An independent tester of clients and game code (a model) found it on real processes. The test gave up after 120 virtual seconds.

## Cause

It waited for a new version, which an equal game does not get.

## Fix

It returns at once, as `zonedb publish` does.

## Test

`publishing_the_running_game_changes_nothing`, in `crates/zonedb/tests/cluster`.

## Cost

None.
