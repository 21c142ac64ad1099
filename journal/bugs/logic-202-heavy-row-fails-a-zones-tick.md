# logic-202: One heavy row makes an `everyZone` that moves it fail for everybody

**Status:** fixed

## How it showed

A player who owned 12 MB stepped over a border in each run of an `everyZone`. A bystander in that zone got 3 of its 15 runs.

## Cause

The fix of [access-2](access-2-walking-over-a-border-stops-a-zone.md) failed any run that moved a row beyond that row's rate. Two heavy rows that crossed together also took the run past the limit on a transaction's size.

## Fix

Only a row's own run is held back by its rate. Any other run goes ahead, and the row is *detained*: its destination withholds it, as if it were still in transit, until the source says that the move is paid for.
So the log is still bounded, and only that row waits. A run for the whole zone also moves further heavy rows in steps, as a completing step does.

Dropping that one move would have applied half of a transaction. Hiding the row from the tick alone would have shown the tick a state that never was.
A row that has an owner cannot be detained, since its owner may move meanwhile. So a single owned row of over 5 KiB that is passed between zones beyond the rate still fails the run.

## Test

In `crates/shard/tests/shard/waiting.rs`: `heavy_rows_neither_fail_a_run_that_moves_everybody_nor_fill_the_log_by_it` and `a_row_that_another_run_has_moved_beyond_its_rate_goes_on_once_it_has_paid`.

## Cost

A detained row's calls are refused, and its messages and timers wait: for up to about 200 s if it owns 32 MiB, and longer if the zone that it left stops. The log has a new note, `Detained`.

## Review

An independent review gave rows to a detained player, let its lease expire and failed over both zones. The rows arrived, and `onDisconnect` ran once (`what_is_addressed_to_a_detained_row_takes_effect_once_when_it_goes_on`).
