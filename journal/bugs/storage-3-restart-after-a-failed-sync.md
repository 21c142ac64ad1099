# storage-3: A restart after a failed sync lost all later writes at the next power cut

**Status:** fixed

## How it showed

A sync failed, and the node was restarted before it had opened its disk again. After 50 more calls and a power cut, the count went back from 56 to 6.

## Cause

Linux keeps the pages of a failed sync readable, and no later sync writes them. The new process took them for durable, and appended after a hole.

## Fix

A start writes all that the manifest does not cover in the two newest files again, in place, and syncs it (`Medium::write_again`). That also covers a kill. Dropping the cache instead would rest on advice that the kernel may ignore.

## Test

In `crates/storage/src/fault_tests`:

- `a_node_that_restarts_after_a_failed_sync_keeps_what_it_syncs_afterwards`
- The sweeps `loses_nothing_if_the_node_is_restarted_after_a_failure`

## Cost

A start after a crash writes up to two log files of about 16 MiB again.

## Review

An independent review ran 65 rounds on a real node. Each set a sync of the log and random other calls to fail, stopped or killed the node, started it under more errors, and then cut the power in a model of the disk that loses any unsynced page. About 250 calls failed in all, and no committed call was lost.
