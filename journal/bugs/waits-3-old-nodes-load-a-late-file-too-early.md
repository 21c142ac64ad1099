# waits-3: On nodes of release 0.3, a lazily required file runs before the game has configured its package

**Status:** fixed

## How it showed

An independent tester of the newest fixes (a model) found it on real processes. One published game committed 500 on new nodes, and 5 after going back.

## Cause

The first fix of [kits-3](kits-3-late-file-runs-again-on-old-nodes.md) loaded such files when their package was imported. New nodes load them after all modules.

## Fix

They are loaded by a last statement of the entry module.

## Test

`such_a_file_runs_once_without_the_sandbox_s_help_too` in `crates/script/tests/logic/imports.rs`.

## Cost

None.
