# backup-610: A moment could lack what was committed in the last millisecond before the previous moment

**Status:** fixed

## How it showed

With an interval shorter than a moment's surveys, a moment had three rows, although four had been committed before the previous moment's time (B2).

## Cause

A moment's time is rounded up to the millisecond. If the next moment was already due, its survey began at once, which is up to a millisecond before that time.
The two surveys of [backup-3](backup-3-moments-after-lost-transactions.md) make that more likely. The simulator never compared a cut with the previous moment's time.

## Fix

The next survey begins no earlier than the last moment's time. The simulator now also checks B2 as it is worded.

## Test

`a_moment_that_directly_follows_another_has_all_from_before_that_ones_time`, in `crates/backup/tests/moments`.

## Cost

An overdue survey waits for less than a millisecond.
