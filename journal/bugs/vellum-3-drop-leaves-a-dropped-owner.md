# vellum-3: `--drop` of a renamed table's former name let rows keep a dropped owner

**Status:** fixed
**Class:** wrong answer

## How it showed

An independent tester of backups and publishes (a model) undid a publish that had renamed `item` to `thing` and added `bank`. The game had `.was("thing")`, and `--drop` named both `bank` and `thing`. The publish went through, a row was then owned by `dropped:2:bank`, and its export could not be loaded. No release has the bug, which came with the fix of [season-15](season-15-new-table-cannot-be-given-up.md).

## Cause

The names of `--drop` were resolved twice. To the compiler they only permit the loss of tables that the game lacks. The search for rows that name a dropped table took every name for a table that goes, and skipped its rows.

## Fix

The search no longer sees names. The game is first compiled as if no row were in the way, and the ids that its schema marks as dropped are those that go. It is compiled again with what the search has found.

To refuse a kept table's former name in `--drop` would have closed this case, but two readers would still have had to agree, and release 0.5 takes such a name.

The other readers of `--drop`, for columns and for `onEvict`, only look up what the game has really lost.

## Cost

A publish to an exported world compiles twice. One whose game does not compile no longer reads the world first.

## Test

`rows_keep_their_owner_although_a_drop_has_their_tables_former_name` in `crates/zonedb/tests/cluster/backup/undoing.rs`. It was seen to fail without the fix. The finder's script holds unchanged.
