# queries-17: Widening an integer column cuts every client whose query filters on it

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

A publish changes `t.int(0, 50)` to `t.int(0, 60)` for a hidden column that a filter tests. The query means just what it did, but a resume gets `bad_token` and loses the event that it had missed. Widening a shown column that no filter tests cuts nobody. S6 says that no client is cut unless its query is redefined.
`Planner::plan` (`plan.rs`) hashes each filter's whole `Field`, with its type. By reading, the ordering column of a limit is hashed in the same way.
Hash only a field's id and its default.

## Fix

No fix has been tried yet.

## Test

[`queries/widening_cuts_clients.py`](../../known-bugs/queries/widening_cuts_clients.py), which is expected to fail.
