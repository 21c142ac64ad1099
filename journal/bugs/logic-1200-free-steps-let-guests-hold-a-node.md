# logic-1200: With no steps charged for bytes or the log, a few guests get bystanders' calls refused

**Status:** fixed

## How it showed

An independent tester found it on real processes, while attacking an attempt to fix [promises-790](promises-790-branches-and-bytes-count-as-steps.md). No release had it.
A call looped as often as its argument said, and each turn read a row of 60 KB or logged a line. With eight guests who asked for endless loops, 4 of 6 and 5 of 16 honest calls were refused or ended as *unknown*, on a busy machine.
Before that attempt, and on release 0.2, none was.

## Cause

Such a loop was no longer ended by its steps, within 10 ms, but only by the limit of 250 ms.

## Fix

The attempt was undone, and the promise of promises-790 was later withdrawn.

## Test

`an_endless_loop_that_logs_or_reads_a_large_row_is_ended_by_its_steps`, in `crates/script/tests/logic/bad_logic.rs`.

## Cost

See promises-790.
