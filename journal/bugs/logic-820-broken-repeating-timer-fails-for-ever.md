# logic-820: A repeating timer whose arguments no longer fit its handler fails for ever

**Status:** fixed

## How it showed

An independent tester of the core found it by reading, and a test confirmed it. After `--break-handlers` had changed a handler's parameters, a repeating timer with the old arguments failed at each of its times.
C9 says that a timer whose handler a publish has broken is kept as a dead letter.

## Cause

A repeating timer was ended only if its handler's name was gone or out of date. A failure under the current name counted as an exception, which must not end it.

## Fix

A handler that no longer takes a timer's arguments counts as gone for that timer (`handler_name` in `crates/script/src/runtime.rs`).

## Test

`a_repeating_timer_whose_arguments_no_longer_fit_becomes_a_dead_letter`, in `crates/shard/tests/shard/ticks.rs`.

## Cost

Each firing checks its arguments once more. A publish that restores the old parameters no longer revives such a timer, once it has become a dead letter.
