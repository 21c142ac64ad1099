# leads-12: A second load of `/dev/stdin` made nothing

**Status:** fixed

## How it showed

An independent tester who followed up other testers' leads (a model) ran `zonedb load /dev/stdin < FILE` twice. The second made no row, and exited with 0.

## Cause

The path led to a file, so the load became a job named `stdin`.

## Fix

A path that names a descriptor gives no name to its job.

## Test

`loading::each_load_of_a_path_to_standard_input_is_a_new_one`.

## Cost

None.
