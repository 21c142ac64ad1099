# logics-2: Before `finalize`, a publish makes a game that fails on the old nodes

**Status:** fixed

## How it showed

An independent tester of the newest fixes (a model) found it on real processes, in the first fix of outside-4. On nodes of release 0.3, a `require` inside a function threw, and four of six refunds were lost with their timers.

## Cause

The generated code called a function that only the new sandbox has.

## Fix

The generated code needs no help from the sandbox. At first it ran such a file at each `require`, which was [kits-3](kits-3-late-file-runs-again-on-old-nodes.md).

## Test

`such_a_file_runs_once_without_the_sandbox_s_help_too` in `crates/script/tests/logic/imports.rs`.

## Cost

None.
