# kits-2: A lazily required file's writes to a typed array are wiped

**Status:** fixed

## How it showed

An independent tester of the clients and connectors (a model) found it on real processes. A function required a file that filled its package's `Uint32Array`, and a sale committed 0 gold in place of 900.

## Cause

Such a file is loaded once all else is frozen, so that it can change nothing. A buffer cannot be frozen, and was put back in silence.

## Fix

The buffers are compared after each such file, and a change refuses the publish. Keeping the change would give a file an effect although it is never required.

## Test

`a_file_that_is_first_required_in_a_run_may_not_write_to_another_s_typed_array` in `crates/script/tests/logic/imports.rs`.

## Cost

A game must import such a file itself, even if the file only uses the array as scratch space.
