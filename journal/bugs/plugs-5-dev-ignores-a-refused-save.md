# plugs-5: `zonedb dev` ignored a refused save

**Status:** fixed

## How it showed

An independent tester of clients and game code (a model) found it on real processes. A save whose package required an ES module brought no message.

## Cause

Every error of reading but one was taken for an editor's passing state. The fix of outside-6 had added another.

## Fix

Any error that lasts for two readings is reported as a failed publish. At the start, only a game that does not exist stops the command.

## Test

`it_publishes_on_every_save_and_shows_the_games_log`, in `crates/zonedb/tests/cluster`.

## Cost

None.
