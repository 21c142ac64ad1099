# proof-2: A migration that ran out of memory on one row got every call of every connected player refused

**Status:** fixed

## How it showed

An independent tester of the core (a model) published a migration whose loop filled an array, for a shared row of settings that `onAdmit` read. Every call was refused until a corrected publish. A migration that threw let calls go on.

## Cause

A run whose time or memory ends in a migration cannot tell whose fault that is ([tally-5](tally-5-call-is-told-that-a-sound-migration-fails.md)). So the verdict was put off until the sweep had rewritten the row, which it never did.

## Fix

If that happens to `onAdmit`, the writer runs the row's migration alone, as the sweep does. If it fails then too, the hook has met a failed migration, and calls go on. The writer remembers the row until the next publish, so that the other players' verdicts cost nothing.

## Test

`a_hook_that_reads_a_row_whose_migration_runs_away_holds_no_calls` in `crates/shard/tests/shard/unready_rows.rs`.

## Cost

One more run of that row's migration. As for [any failed migration](kits-5-failed-migration-bans-players.md), a ban in the same publish takes effect only with the corrected one.
