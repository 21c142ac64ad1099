# seals-1: A file that was read with other flags counted as the same job

**Status:** fixed

## How it showed

An independent tester of the fixes (a model) interrupted a load with the wrong `--decimal`, and ran it again with the right one. It succeeded, with 12,000 prices of 1250 and 18,000 of 1.25. A load of the same file into a second table succeeded too, and left that table empty.

## Cause

The fix of [manual-39](manual-39-load-cannot-be-finished-after-a-migration.md) knew a job by its file's bytes and cuts, and took any other difference in the rows for the work of a publish.

## Fix

The file's hash also covers the decimal mark, the encoding and the ids of the tables, which a rename keeps. `--exact-digits` is left out, since it changes no value.

## Test

`backup::files::a_file_that_is_read_in_another_way_counts_as_other_rows`.

## Cost

Once a publish has changed its table, a job needs the `--decimal` and `--encoding` of its first run, even if others would give the same rows.
