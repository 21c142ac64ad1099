# ops-7: A running node did not notice that its marks were deleted

**Status:** fixed

## How it showed

An independent tester of the operator's tools (a model) deleted `log/synced*` under a running node. Calls committed and the check passed, but after an orderly restart the world waited for `zonedb adopt`. Release 0.3 did not have this bug.

## Cause

The node wrote its marks through open descriptors, and the check for lost files left them out.

## Fix

The marks are watched like the log's other files. If one is deleted or replaced, the log is written again from memory within a second, or before the node exits. A process that opens its disk again needs no mark, since it knows what it has synced.

## Test

`a_mark_that_is_deleted_under_a_running_node_is_noticed_and_written_again`, in `crates/storage/src/fault_tests/aimed.rs`.

## Cost

None.
