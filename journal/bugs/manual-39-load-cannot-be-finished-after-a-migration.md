# manual-39: A load cannot be finished after a migration of its table

**Status:** partly fixed

## How it showed

A developer (a model) found it on real processes, while checking two documents that disagreed. After a publish with a migration, the same file under the same name was refused as a job "with other rows". Nothing was lost or doubled, but the operator had to work out which rows were missing.

## Cause

A job's digest and its parts are made from the encoded rows, which depend on the game.

## Fix

One zone also holds a hash of the file's bytes with the number of rows in each part, and one of its tables' migrations. If the first matches, the job goes on, whatever a publish has done to the encoding. If rows are missing and a migration has come since, the operator must name it with `--ignore-migrations`.

**Still open:** parts of rows of over about 130 bytes are cut by size, and a publish can move those cuts. Cutting by the file's own bytes was rejected, because the jobs of release 0.3 would then count as other rows. Missing rows that need the migration, or a column's former name, would have to be read with the earlier game, which the world does not keep.

## Test

`backup::files::an_interrupted_load_is_finished_after_a_migration_once_the_operator_says_that_its_rows_fit`. `an_interrupted_load_of_larger_rows_is_finished_after_a_migration` is expected to fail.

## Cost

Each named job takes two more commits and small records, in one zone.
