# hooks-4: A clock that is ahead for a moment makes a tick run again in a period

**Status:** fixed

## How it showed

A daily tick paid for the days 0, 7, 0, 7, 0, 7 and 0.

## Cause

A zone kept only the last period in which a tick had taken effect.

## Fix

It also keeps the spans of time of all earlier ones (`crates/shard/src/tick_past.rs`), and skips those. There are at most 64 spans for a tick. Beyond that two are joined, which can only skip more.
A tick that waits for this reason is listed among the zone's troubles.

## Test

In `crates/shard/tests/shard/ticks.rs`: `no_period_runs_again_whichever_way_the_clock_jumps`. In the simulator: `it_finds_a_period_that_runs_again_after_the_clock_has_jumped`. The checker's T1 now remembers every period of every row.

## Cost

Availability: if a clock that has run an hour fast for over an hour is corrected, the ticks of its zones wait for that hour. A clock that shows a period again leaves only the choice between waiting and running twice.
The log has about 4 more bytes for each period in which a tick takes effect.
T1 states the wait in its own row. It is milder than a period that pays out twice.

## Review

An independent review confirmed that the wait covers only the periods that have run, and that T1 cannot be kept without it. Release 0.2.0 promised no wait, so it is listed as [hooks-203](hooks-203-ticks-wait-after-a-clock-is-set-back.md).
