# x-cut-before-five-seconds: A client that had been handed over could be cut after four seconds

**Status:** fixed

## How it showed

One of six runs of `three_armies.toml` reset a stream that the checker did not find late (S6). Its record was not kept. This cause was found by reading, and a test confirms that it exists.

## Cause

A stream that is under a second behind counts as caught up, and is excused nothing. So what a client had brought from its last gateway counted as lost at the new one.

## Fix

A stream loses no more than the time for which it has been connected, less that second.

## Test

`a_client_that_was_handed_over_a_little_behind_has_all_of_five_seconds_to_lose` in `crates/gateway/tests/gateway/crowds/overload.rs`.
