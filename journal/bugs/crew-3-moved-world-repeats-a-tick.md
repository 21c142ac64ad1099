# crew-3: A moved world ran a daily tick twice

**Status:** fixed

## How it showed

An independent tester of the operator's tools (a model) moved a world by the manual after its daily payout. A restart of one node then paid that node's players again for that day.

## Cause

The idle ticks of `publish --for-load` used up their period only in the writer's memory, since a run that changes nothing logs nothing.

## Fix

Each idle tick runs once for its zone, and records its period. Setting the map's `ticks_from` at the next publish was rejected, because that does not bar an `everyZone`, and the directory does not know what a game is for.

## Test

`backup::files::a_moved_world_repeats_no_ticks_period_after_a_restart`.

## Cost

Until the second publish, each zone logs one small transaction for each period of each tick. So does a game's own tick that returns its `ctx`. A row that is loaded into a running world is new to it, and a new writer may run it in the period of its load.
