# reed-6: `generate --out` overwrites a hand-written file that mentions the bindings' mark

**Status:** fixed

**Class:** other broken promise

Found by an independent tester of the clients and connectors (a model).

## How it showed

A mistaken `--out` replaced the React README's component, whose import has the comment "Written by `zonedb generate`".

## Cause

The guard looked for the mark anywhere in the file.

## Fix

The mark counts only at the start of a comment that comes before all code. A licence or a linter's directive may still stand above it.

## Cost

None.

## Test

`only_a_mark_before_all_code_is_that_of_bindings` in `crates/zonedb/src/project/generate.rs`. It failed without the fix. The finder's script holds.
