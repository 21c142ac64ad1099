# logics-9: The wrappers of CommonJS files count as a game's source

**Status:** fixed

## How it showed

An independent tester of the newest fixes (a model) published a package of 600 small files. Its 640,470 bytes were refused as over 1 MiB.

## Cause

The files were added up after each had been wrapped as a module.

## Fix

The wrappers do not count.

## Test

`the_code_that_wraps_commonjs_files_does_not_count_as_source` in `crates/script/tests/logic/imports.rs`.

## Cost

A stored game can exceed 1 MiB by about a kilobyte for each CommonJS file. The directory takes at most 4 MiB, so a game of over about 2,000 such files is still refused.
