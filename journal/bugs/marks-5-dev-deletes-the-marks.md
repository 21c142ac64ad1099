# marks-5: Every restart of `zonedb dev` deleted the marks, and warned of their loss

**Status:** fixed

## How it showed

An independent tester of disks and clocks (a model) stopped `zonedb dev` with Ctrl-C and started it again. It warned three times that a log may have lost its end.

## Cause

`zonedb dev` adopts its folders at each start. They may have been copied while the world ran, and so be behind their marks. The adoption deleted the marks before it had looked.

## Fix

It opens the log with its marks, and deletes them only if that finds damage.

## Test

`adopting_all_folders_leaves_a_sound_log_its_marks` and `adopting_all_folders_opens_a_copy_that_is_behind_its_marks`, in `crates/storage/src/fault_tests/aimed.rs`.

## Cost

None. `zonedb dev` still takes a log with a damaged end for such a copy, and opens it with the warning.
