# core-5: One detained player stops a zone's indexed searches after a migration

**Status:** fixed

## How it showed

An independent tester of the core (a model) found it on real processes. A bystander's `ctx.find` was refused for 46 s.

## Cause

The sweep skipped withheld rows, and a search waited for them although it could not find them.

## Fix

The sweep skips only condemned rows, and a search does not wait for rows that it cannot see.

## Test

In `crates/shard/tests/shard/withheld.rs`, `a_detained_player_holds_up_neither_a_search_nor_a_migration`.

## Cost

None.
