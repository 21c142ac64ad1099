# proof-1: A failed migration of a shared table got every call of every connected player refused

**Status:** fixed

## How it showed

An independent tester of the core (a model) published a migration that threw for all 300 rows of a shared list of bans, which `onAdmit` searched by an index. Every call was refused until a corrected publish. With 200 rows, calls went on.

## Cause

A search by an index waits while over 256 rows lack a migration. A zone knows which of its own rows have failed, but not which shared ones, so it waited for ever. Since the fix of [tally-2](tally-2-banned-player-commits-to-its-own-row.md), calls waited for that verdict.

## Fix

Before such a search of a shared table waits, it migrates the first row that is behind. The sweep leaves failed rows behind, so one of them comes to be first, and the run then fails as it does for a zone's own failed row.

## Test

`a_search_waits_for_many_shared_rows_only_if_their_migration_works` in `crates/shard/tests/shard/unserved.rs`.

## Cost

Each attempt of a search that waits migrates one row.
