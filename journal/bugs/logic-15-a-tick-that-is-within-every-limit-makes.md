# logic-15: A tick that is within every limit makes its zone refuse all calls for as long as it runs

**Status:** fixed

## How it showed

500 NPCs each had a struct of 5 KB, of which an `everyRow` changed one field ten times a second. From 42 s on, every call in the zone was refused as `Overloaded`.

## Cause

Requests stop once a zone retains 2 GiB of log, and nothing slowed a tick at any size.

## Fix

Once the log is half full, each tick may add a sixty-fourth of the remaining room a second. Beyond that it waits, so it skips periods and is reported as late. Other ticks of the zone go on. Repeating timers are held to their payers' shares, as all timers are.

## Test

`a_tick_that_would_fill_the_log_is_slowed_and_the_calls_go_on`, in `crates/node/tests/node/stalls.rs`.

## Cost

With the default retention, a tick that logs between 16 and 33 MiB a second used to fit, and is now slowed.

## Review

An independent review read the fix, and found no fault at the default retention. Each tick may still add 256 KiB a second, so with a very long retention it fills the log. That is [hooks-17](hooks-17-long-retention-fills-the-log.md).
