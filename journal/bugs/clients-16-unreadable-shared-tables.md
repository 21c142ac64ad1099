# clients-16: An unreadable `shared-tables.json` was ignored

**Status:** fixed

## How it showed

With a file in Latin-1, every test had empty shared tables.

## Cause

Any error in reading was taken for a missing file, in `zonedb test` and in `zonedb dev`.

## Fix

Both report every error but that of a missing file.

## Test

In `crates/zonedb/tests/cluster/game_tests.rs`: `a_file_of_shared_tables_that_cannot_be_read_is_an_error`.

## Cost

None.

## Review

An independent review ran `zonedb dev` by hand with such a file, and it reported the error. That half has no test in the suite.
