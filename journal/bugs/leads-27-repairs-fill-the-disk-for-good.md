# leads-27: Repairs filled the disk for good

**Status:** fixed

## How it showed

An independent tester who followed up other testers' leads (a model) damaged a few bytes of a log twice, on a disk of 100 MiB. The repairs left about 70 MiB in `corrupt/`, and the node took no more writes.

## Cause

Each repair kept the whole old log for ever.

## Fix

A log that has been written again from memory is marked as superseded, and is deleted once the disk is nearly full, has failed for want of room, or is too full to start on.

Anything else in `corrupt/` may be the only copy of some calls, so it stays. That includes a log that a start has set aside, and one that somebody has put under a running node, which its manifest's seal shows. The runbook says when to delete those.

## Test

`a_log_that_was_written_again_is_kept_until_room_is_short`, in `crates/storage/src/fault_tests/aimed.rs`. `a_log_that_was_put_back_is_kept_although_room_is_short` guards the rest.

## Cost

On a full disk, the damaged log is no longer there to be examined.
