# queries-12: A column that keeps naming new rows stops all its client's results

**Status:** fixed

## How it showed

A tick changed one key every 20 ms, and the gateway was 25 ms from the nodes. The client got no frame in 25 s.

## Cause

A frame had to end at the latest frontier, and by the time that the row named there had been found, the column named another.

## Fix

A frame ends at the column's first change ([promises-2](promises-2-readmitted-member-reads-between.md)). That alone gave one frame for each round of searches, so the stream fell ever further behind.
It now also searches for the rows that the column's later changes name, and keeps what it finds until it has caught up.
A column that names new rows faster than its player may search for them still falls behind, and its client is cut when the retention has passed.

## Test

`a_column_that_changes_faster_than_rows_are_found_does_not_leave_its_stream_behind` in `crates/gateway/tests/gateway/resuming.rs`.

## Cost

None.

## Review

An independent review read the fix, and ran 860 new seeds of the simulator and 8 of the fuzzer. It found nothing.
