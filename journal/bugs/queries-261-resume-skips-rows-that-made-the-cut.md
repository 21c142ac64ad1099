# queries-261: A resume skips the changes of a row that came within a limit or a nearest K

**Status:** fixed

## How it showed

A client watched the nearest sign. While it was away, that sign was deleted and the next one changed twice. It got that one only as it was at the end, with no reset, although a connected client would have seen both changes.
A query with a limit does the same. The result is right after each frame, but S2 promises every matching change.

## Cause

A frame matches its changes by the cutoff and the reach of its start, and finds those anew only at its end.

## Fix

A frame ends where a full result loses a row, if a row from beyond the old bound changes before the result is full again (`stream/bounds.rs`). That is exact for a selection that is not crowded.

In a selection with over 8 changes in 1 s, the frame runs on until it spans 1 s, and a row that takes the free place meanwhile enters with its latest value. The first version had no such exception, and the second had one only for areas with over 32 changes in 100 ms, which caused [queries-481](queries-481-pivots-need-too-many-frames.md).
But rows cross the bound of a crowd's nearest K all the time, each frame costs a search of all K, and crowds already catch up too slowly (edges-7). With a frame every 100 ms, catching up cost about four times as much as keeping up, and the crowd of edges-7 fell from 20 s to 47 s behind within a minute.
We also tried a reset in place of each crowded frame that would skip a change. A connected client needs that as often as one that resumes: on the gateway's core, with a nearest K whose rows crossed its bound 100 times a second,
all 20 frames of 2 s were resets. A reset drops the changes of every subscription, so the client heard none of the 20 events of its other query. That is worse than the bug, and we did not keep it.
That second was at first counted from the loss of the row. It now counts from the frame's start, which needs no more than one frame a second either. So a loss that comes over 1 s into a frame is exact, however busy the rows are.
On real processes, where the nearest row changed about 45 times a second and was deleted every 1.5 s, a resume skipped 134 of 275 changes before that, and none of 265 after it.

We then built a reach that is kept up without a search of all K, and took the exception for crowds out. The frame counted its net gain of rows within the old reach, and read only a thin ring around that reach to find the new one.
On the gateway's core, one client stood still and watched the nearest 200 of 2,000 rows, each of which took ten random steps a second for 10 s. The times are the gateway's own estimates of its work.

| Variant | A client that catches up | A connected client |
|---|---|---|
| Frames run on for 1 s after the loss | 9 frames, 3.6 ms | 200 frames, 5.0 ms |
| Frames run on until they span 1 s (kept) | 9 frames, 3.9 ms | 200 frames, 5.0 ms |
| No exception, with the search | 28 frames, 9.0 ms | 325 frames, 7.9 ms |
| No exception, with the reach kept up | 28 frames, 9.7 ms | 325 frames, 7.5 ms |

Without the exception, the test of this bug passed. But keeping up the reach saved next to nothing, and it cannot apply to a limit or to a centre that moves. Catching up took 2.5 times the work, a connected client took 1.5 times,
and `a_nearest_k_that_loses_a_row_fifty_times_a_second_needs_few_frames` failed. That brings back queries-481, in which a client falls behind until it is reset and loses the changes of all its queries, so we did not keep it. It was not run on real processes.
What is left to try is frames in which rows enter between changes. That is a new protocol for every client library, and was not built.

## Test

`a_resume_has_the_changes_of_a_row_that_became_the_nearest`, `a_resume_has_the_changes_of_a_row_that_came_within_a_limit`, `a_resume_has_the_changes_of_busy_rows_that_become_the_nearest_over_a_second_apart` and `changes_beyond_a_nearest_k_that_stays_full_take_no_frames_of_their_own` in `crates/gateway/tests/gateway/frame_ends.rs`.
The rest is shown by `a_resume_has_the_changes_of_a_row_that_became_the_nearest_in_a_crowd` in `crates/gateway/tests/gateway/open_bugs.rs`, which is expected to fail.

## Cost

A full result's changes are read twice, and it may take one more frame for each row that it loses.

## Review

An independent review read the fix, and ran 860 new seeds of the simulator and 8 of the fuzzer. It found nothing.
It corrected the documents, which said 100 ms where a frame may run on for 1 s. Counting that second from the frame's start came after that review.

## How it ended

[The new definition of a frame](../frame-definition.md) replaced the code that is described above. A walk keeps the last row of a nearest K or a limit exact after every transaction, and a row enters just before its first change. There is no exception for crowds. `a_resume_has_the_changes_of_a_row_that_became_the_nearest_in_a_crowd` now passes, and is in `crates/gateway/tests/gateway/frame_ends.rs`.
