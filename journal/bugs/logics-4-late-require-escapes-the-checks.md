# logics-4: A file that is required inside a function escapes the publish's checks

**Status:** fixed

## How it showed

An independent tester of the newest fixes (a model) found it on real processes, in the first fix of outside-4. A constant of such a file differed in every run, and a file that kept state was published and failed every call.

## Cause

A file that was first required in a run was loaded for that run alone, with its time and chance. The publish never ran it.

## Fix

Each CommonJS file tells the sandbox which files its functions require. Those that have not run are loaded just after the seal, and sealed in turn.
All else is frozen by then, so one that is never required has no effect, and one that would change its package or keep state is refused at the publish.

## Test

`a_file_that_is_first_required_in_a_run_runs_once_and_keeps_no_state` in `crates/script/tests/logic/imports.rs`.

## Cost

A package is refused if such a file adds to it, even if the function is never called. Release 0.3 ran that file ahead of the others.
