# backup-2063: Mending kept the deleted copy of a doubled row, and dropped the living one

**Status:** fixed

## How it showed

It was found by reading the code for [backup-2062](backup-2062-purge-of-a-dropped-copy.md), and confirmed by tests. One copy of a doubled row had been deleted, and was waiting to be purged, or the news of its deletion was on its way to its key's home. The running world kept the other copy, but a restore of that moment had neither. It was not run on real processes.

## Cause

Mending counted the deleted copy like any other, and kept it if it or its owner had been called last.

## Fix

A living copy is kept before a deleted one, as in the running world. The rows that an earlier release was deleting without withholding them still count as living.

## Test

`a_copy_that_is_about_to_be_purged_does_not_displace_the_living_one` and `the_news_of_the_deletion_of_one_copy_does_not_displace_the_living_one`, in `crates/shard/tests/shard/mending.rs`, fail without the fix.

## Cost

A row that was deleted is back in a few more restored moments, as it is in the running world and in the moments after them.

## Review

An independent tester checked the fix on real processes. Before it, exports had 1 to 37 of 40 rows. Now they always have 40.
