# kits-5: A publish whose migration fails for one row ends a zone's connections as banned

**Status:** fixed

## How it showed

An independent tester of the fixes (a model) published such a migration in a game whose `onAdmit` uses an index of the table. All ten players got `Forbidden`, at which the libraries stop for good. The fix of door-3 had exposed it, by running the hook at every publish.

## Cause

A shard took the failure to read a row for the hook's verdict.

## Fix

The hook waits for a row that is not ready, as `onConnect` does. A connected player plays on meanwhile, and its gateway keeps asking. A new connection gets `Unavailable`.

## Test

`a_row_whose_migration_fails_puts_off_the_hooks_verdict_and_is_no_ban` in `crates/zonedb/tests/cluster/access.rs`.

## Cost

A ban that is published together with such a migration takes effect only with the corrected publish, if the hook reads that row.
