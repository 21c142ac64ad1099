# storage-7: A manifest that could not be read made a node delete its sound log

**Status:** fixed

## How it showed

A node was told to stop during a hiccup of its storage. It deleted 45 MB of intact log to make room for a new one, and could not write that.

## Cause

Any error counted as a damaged log, and the old log was deleted whenever room looked scarce.

## Fix

The old log is deleted only after a new one has failed for want of room, and after reading the old one has shown damage. An error leads to another attempt.

## Test

In `crates/storage/src/fault_tests`:

- `a_log_is_not_deleted_because_it_cannot_be_read`

## Cost

On a disk with no room for two logs, a repair first fills the room that there is, and reads the old log.

## Review

An independent review stopped and killed a real node while random calls failed, with EIO or ENOSPC (see storage-3). No log was deleted or set aside. It did not try a disk that is really too small for two logs. By reading, a kill after a damaged log has been deleted, and before the new one is whole, still costs that replica.
