# stores-10: Refused writes made the agent delete without a record, so that `backup verify` failed

**Status:** fixed

## How it showed

An independent tester of the fixes (a model) had the store answer writes with 503. `backup verify` then failed for missing objects, which had only expired.

## Cause

The fix of [leads-19](leads-19-full-backup-cannot-expire.md) deleted before its record after any failed write.

## Fix

It does so only if the store says that it is full.

## Test

`a_store_that_refuses_writes_for_another_reason_than_room_loses_nothing`, in `crates/backup/tests/moments/retention.rs`.

## Cost

None.
