# logins-3: `zonedb call` waited in the queue of logins without a word

**Status:** fixed

## How it showed

An independent tester of the queue of logins (a model) ran `zonedb call --credential` against a full world. It printed nothing for as long as the world was full, whereas it otherwise gives up after 5 s.

## Cause

The limit on the first connection does not run in the queue, and only `zonedb subscribe` listened for the place.

## Fix

Both commands print their place. The wait still has no limit, and `--as` still skips it.

## Test

`a_command_that_waits_in_the_queue_says_so`, in `crates/zonedb/tests/cluster/edges/logins.rs`, fails without the fix.
