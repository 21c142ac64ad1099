# clients-5: `zonedb test` hid exceptions of start hooks and ticks

**Status:** fixed

## How it showed

With a `shared-tables.json`, a game passed although its start hook and its hourly tick threw.

## Cause

Every exception from before the file was loaded was discarded.

## Fix

If the game has thrown by then, the zones go back to their state before the publish, and start again with the shared rows in place. What they throw then counts.

## Test

In `crates/zonedb/tests/cluster/game_tests.rs`: `shared_tables_excuse_only_the_exceptions_that_their_rows_prevent`.

## Cost

Such a game's tests begin a little later in virtual time.

## Review

An independent review looked for state that taking the zones back would leave behind. Only the shared shard is not taken back, and zones cannot send to it.
