# edges-7: A crowd never catches up after 20 s away

**Status:** partly fixed

## How it showed

300 players who watched the nearest 500 of 2,000 moving rows resumed after 20 s, and fell ever further behind.

## Cause

A read at an old position looked at every change from there to the head, so each frame of a catch-up cost in proportion to the lag.

## Fix

A history now knows the oldest value that each block of its changes overwrote (`mirror/losses.rs`), and such a read passes over the other blocks.
The same crowd was then 20, 18, 9, 4 and 0 s behind, at intervals of 5 s.

## Test

`a_read_at_an_old_position_looks_at_about_one_change_of_each_row` in `crates/gateway/src/mirror/history.rs`.

[`edges/crowd_never_catches_up.py`](../../known-bugs/edges/crowd_never_catches_up.py) passed when the fix was made, but failed twice on a busy machine once the other fixes were in, and is expected to fail. The crowd no longer falls further behind and no stream is reset, but a minute after its return it was still 8 and 13 s behind.

## Cost

Two comparisons for each change that is mirrored.
