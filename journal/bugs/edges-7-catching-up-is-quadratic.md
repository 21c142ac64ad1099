# edges-7: A crowd never catches up after 20 s away

**Status:** fixed

## How it showed

300 players who watched the nearest 500 of 2,000 moving rows resumed after 20 s, and fell ever further behind.

## Cause

Each frame of a catch-up cost in proportion to the lag, for two reasons. A read at an old position looked at every change from there to the head. And the search for the frame's end went on to the head, if it met no pivot or too few matching changes.

## Fix

A history knows the oldest value that each block of its changes overwrote (`mirror/losses.rs`), and such a read passes over the other blocks. That alone left the crowd 7 to 13 s behind after a minute, on a busy machine.
A frame now also spans at most 65,536 of a shard's changes, or four times its rows if that is more (`stream/cap.rs`).
On a machine with a load average of 150 the crowd was then 20, 12, 5 and 0 s behind, at intervals of 5 s. Keeping up took 0.23 s of processor time for each second of play, and catching up 0.21 s.

The fix of queries-261 at first ended a crowd's frames every 100 ms, which brought this bug back. They now run on for up to 1 s.

## Test

`a_read_at_an_old_position_looks_at_about_one_change_of_each_row` in `crates/gateway/src/mirror/history.rs`, and `catching_up_costs_the_same_for_each_change_however_far_behind` and `a_client_in_a_crowd_catches_up_in_far_fewer_frames_than_it_would_have_had` in `crates/gateway/tests/gateway/long_work.rs`.

## Cost

Two comparisons for each change that is mirrored. A client that is far behind in a busy zone gets more, shorter frames.

## Review

An independent review found that a read at an old position is cheap only if rows lose their old values close together, and that a stream made one for each of its keys (queries-581, fixed). The crowd's longest poll in the test is 1.2 ms, and the limit was lowered from 5 ms to 3 ms.
