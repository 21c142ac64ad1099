# plugs-2: A linked folder's files were loaded twice

**Status:** fixed

## How it showed

An independent tester of clients and game code (a model) found it on real processes. A file that was imported both through a symbolic link and directly became two modules, so a price of 100 was stored as 0. Its `..` also led to the wrong folder.

## Cause

A TypeScript file was named by its written path, and any other by its real one.

## Fix

Every imported file is named by its real path.

## Test

`a_file_is_one_module_by_any_link_and_imports_from_where_it_really_is`, in `crates/script/tests/logic`.

## Cost

Errors name a linked file by its real path.

## Review

An independent tester of the fix (a model) found that a linked entry still imported from beside its link (knots-6). `an_entry_that_is_a_link_imports_from_where_it_really_is` shows the correction.
