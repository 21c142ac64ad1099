# storage-100: A purge ended the process if records were replaced while it copied them

**Status:** fixed

## How it showed

It was found by reading, and then shown by the test below. A snapshot or a new leader replaces a group's records while a purge is copying them.

## Cause

raft-engine asserted that the records before a copy had been copied too.

## Fix

Our copy of raft-engine discards such copies.

## Test

In `crates/storage/src/fault_tests`:

- `records_that_are_replaced_while_a_purge_copies_them_do_not_end_the_process`

## Cost

None.

## Review

An independent review deposed writers that had uncommitted entries, on three real nodes whose logs were being purged. No process ended. Nothing shows that a replacement fell within a purge's copying, so this is weak evidence.
