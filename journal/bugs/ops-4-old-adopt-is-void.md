# ops-4: The last release's `adopt` was void on an upgraded folder

**Status:** fixed

## How it showed

An independent tester of the operator's tools (a model) moved a node during an upgrade, and adopted its folder with release 0.3. The node warned that its log may have lost its end, and its shards stayed stopped.

## Cause

A moved folder's files get a new label, and that release leaves the marks of the log's end alone. This one took them for another folder's, and so for lost.

## Fix

A mark counts if it is of the same node and cluster. Its seal already says which log it belongs to, so no release relabels it.

## Test

`marks_count_although_they_have_the_label_of_the_folders_former_address`, in `crates/storage/src/fault_tests/aimed.rs`.

## Cost

None.
