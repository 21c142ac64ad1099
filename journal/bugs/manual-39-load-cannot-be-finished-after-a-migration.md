# manual-39: A load cannot be finished after a migration of its table

**Status:** partly fixed

## How it showed

A developer (a model) found it on real processes, while checking two documents that disagreed. After a publish with a migration, the same file under the same name was refused as a job "with other rows". Nothing was lost or doubled, but the operator had to work out which rows were missing.

## Cause

A job's digest and its parts are made from the encoded rows, which depend on the game.

## Fix

One zone also holds a hash of the file's bytes with the number of rows in each part, and one of its tables' migrations. If the first matches, the job goes on, whatever a publish has done to the encoding. If rows are missing and a migration has come since, the operator must name it with `--ignore-migrations`.

Parts of rows of over about 130 bytes are cut by size, and a publish can move those cuts. So zones also hold the lengths of such parts, and the job is cut again as it began. The file's hash covers the cuts, so a wrong record can only get the job refused. Cutting by the file's own bytes was rejected, because the jobs of release 0.3 would then count as other rows.

A job that the world has begun may use the names that its tables and columns have since given up. It is still taken only if its rows or its file are those with which it began, so no name can be misread. The lengths can be read only once an upgrade from release 0.3 is finalized.

## What is left

A file whose values fit only through a migration, that has a dropped column or a name that has been used again, or that names a renamed table as an owner. Its rows would have to be read with the earlier game, which the world does not keep, and to go through a function that the game may have deleted by then. Running the migrations that the game still has on the missing rows has not been tried.

## Test

`backup::files::an_interrupted_load_is_finished_after_a_migration_once_the_operator_says_that_its_rows_fit` and `an_interrupted_load_of_larger_rows_is_finished_after_a_migration`. `a_job_can_be_run_again_after_one_of_its_columns_was_renamed` passes, and `a_job_can_be_run_again_after_one_of_its_columns_was_retyped` is expected to fail.

## Cost

Each named job takes two more commits and small records, in one zone. If the game has former names, two empty commits also ask whether the job has begun, even for a load that is then refused. Large or owned rows take one more for every four parts, which is about 2,000 for a gigabyte. Cutting again takes twice the room in `TMPDIR`.
