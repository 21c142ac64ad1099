# queries-261: A resume skips the changes of a row that came within a limit or a nearest K

**Status:** partly fixed

## How it showed

A client watched the nearest sign. While it was away, that sign was deleted and the next one changed twice. It got that one only as it was at the end, with no reset, although a connected client would have seen both changes.
A query with a limit does the same. The result is right after each frame, but S2 promises every matching change.

## Cause

A frame matches its changes by the cutoff and the reach of its start, and finds those anew only at its end.

## Fix

A frame ends where a full result loses a row, if a row from beyond the old bound changes before the result is full again (`stream/bounds.rs`). That is exact for a selection that is not crowded.

In a selection with over 8 changes in 1 s, the frame runs on for up to 1 s, and a row that takes the free place meanwhile enters with its latest value. The first version had no such exception, and the second had one only for areas with over 32 changes in 100 ms, which caused [queries-481](queries-481-pivots-need-too-many-frames.md).
But rows cross the bound of a crowd's nearest K all the time, each frame costs a search of all K, and crowds already catch up too slowly (edges-7). With a frame every 100 ms, catching up cost about four times as much as keeping up, and the crowd of edges-7 fell from 20 s to 47 s behind within a minute.
We also tried a reset in place of each crowded frame that would skip a change. A connected client needs that as often as one that resumes: on the gateway's core, with a nearest K whose rows crossed its bound 100 times a second,
all 20 frames of 2 s were resets. A reset drops the changes of every subscription, so the client heard none of the 20 events of its other query. That is worse than the bug, and we did not keep it.
A full fix needs frames in which rows enter between changes, which is a new client protocol, or a reach that is kept up without a search.

## Test

`a_resume_has_the_changes_of_a_row_that_became_the_nearest`, `a_resume_has_the_changes_of_a_row_that_came_within_a_limit` and `changes_beyond_a_nearest_k_that_stays_full_take_no_frames_of_their_own` in `crates/gateway/tests/gateway/frame_ends.rs`.
The rest is shown by `a_resume_has_the_changes_of_a_row_that_became_the_nearest_in_a_crowd` in `crates/gateway/tests/gateway/open_bugs.rs`, which is expected to fail.

## Cost

A full result's changes are read twice, and it may take one more frame for each row that it loses.

## Review

An independent review read the fix, and ran 860 new seeds of the simulator and 8 of the fuzzer. It found nothing.
It corrected the documents, which said 100 ms where a frame may run on for 1 s.
