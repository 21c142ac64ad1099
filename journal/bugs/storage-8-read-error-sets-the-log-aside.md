# storage-8: One failed or interrupted read set the whole log aside

**Status:** fixed

## How it showed

A single `EIO` or `EINTR` on a file of copies moved the log and every checkpoint to `corrupt/`.

## Cause

raft-engine tried to cut the file, and the refusal counted as damage. An interrupted read had also moved its offset.

## Fix

An interrupted read is made again. Any other failed read fails the medium, and an attempt in which the medium has failed never finds damage.

Files that an earlier release set aside in this way are intact. [The guide](../../docs/operating/stopped-shards.md#every-replica-has-lost-its-files) says how to put them back.

## Test

In `crates/storage/src/fault_tests`:

- `an_interrupted_read_is_made_again`
- The sweeps `loses_nothing_to_a_failed_read`

## Cost

None.

## Review

An independent review let release 0.2.0 set the logs of three nodes aside, and put them all back for this release. No call was lost. Putting back one node's, as the guide then said, did lose calls: see storage-221.
