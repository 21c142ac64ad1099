# stores-2: Five seconds of refused writes made a copy's agent delete the world's moments

**Status:** fixed

## How it showed

An independent tester of the fixes (a model) backed a copy up with `--keep 4s` to the location of a world with 7 days, and had the store answer writes with 503 for 5 s. The world's moments were deleted. So they were if the copy's `--keep` was shortened, or release 0.3 had written them.

## Cause

The last fix of [backup-11](backup-11-copy-takes-the-backup.md) had three exceptions, and took any failed write for a full store.

## Fix

No exception holds once every address has changed. A store is full only if it says so, by the system's error or by status 507. At the world's own addresses the exceptions remain, as part of backup-11.

## Test

`nothing_makes_a_copy_at_other_addresses_shorten_the_worlds_retention` and `a_store_that_refuses_writes_for_another_reason_than_room_loses_nothing`, in `crates/backup/tests/moments/retention.rs`.

## Cost

After a move of all nodes, timelines of release 0.3 stay until an operator deletes them. An S3 server that reports a quota by another status is not freed.
