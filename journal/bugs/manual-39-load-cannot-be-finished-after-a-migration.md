# manual-39: A load cannot be finished after a migration of its table

**Status:** open

## How it showed

A developer (a model) found it on real processes, while checking two documents that disagreed. After a publish with a migration, the same file under the same name is refused as a job "with other rows". Nothing is lost or doubled, but the operator must work out which rows are missing.

## Cause

A job's digest and its parts are made from the encoded rows, which depend on the game. They would have to be made from the file's own lines. The rest of the file would then also need the migration that its first rows have had.

## Test

`testing/known-bugs/manual/39_load_cannot_be_finished_after_a_migration.py` is expected to fail.
