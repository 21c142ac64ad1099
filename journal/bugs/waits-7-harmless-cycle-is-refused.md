# waits-7: A publish is refused for a cycle of files that has only one way in

**Status:** fixed

## How it showed

An independent tester of the newest fixes (a model) found it on real processes. A lazily required file was wrapped in a function, and required a file that required it back.

## Cause

The check of [kits-8](kits-8-cycle-of-late-files.md) took every `require` inside a function for one that could come first.

## Fix

A late file's `require` is judged with that file loaded, and all that it required meanwhile.

## Test

`a_cycle_of_files_that_only_functions_require_must_have_one_way_in` in `crates/script/tests/logic/imports.rs`.

## Cost

None.
