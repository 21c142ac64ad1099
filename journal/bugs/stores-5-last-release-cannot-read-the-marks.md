# stores-5: The last release could not read the new marks

**Status:** fixed

## How it showed

An independent tester of the newest fixes (a model) killed the node of a world with one replica, zeroed the end of its log, and went back to release 0.3. That release dropped 20 of 40 confirmed calls in silence.

## Cause

The fix of [marks-3](marks-3-damaged-mark-hides-a-damaged-batch.md) gave each file a second copy with no gate, and release 0.3 took such a file for torn. Even before, the one file that it reads was a batch behind half the time.

## Fix

Until the cluster is at version 2, each file has a single copy, and both are written after every batch.

## Test

`the_last_release_can_read_the_mark_of_every_batch_until_the_upgrade_is_finalized`, in `crates/storage/src/fault_tests/aimed.rs`.

## Cost

Until `zonedb finalize`, each commit takes three syncs instead of two, and one flipped bit in a mark of a stopped node makes its folder doubted. We have not measured the first.
