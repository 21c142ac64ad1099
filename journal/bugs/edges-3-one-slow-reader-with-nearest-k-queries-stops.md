# edges-3: One slow reader with nearest-K queries stops every gateway in turn, even where the mirrors are warm

**Status:** fixed

## How it showed

A player with 64 subscriptions to `.nearest(5)` among 4,000 moving rows stopped reading for 45 s, and then read again. All 12 honest players on the edge lost their connections (L2, L4).

## Cause

One turn wrote the sections of all a connection's queries, counted each nearest K, and searched for the frame's end once for each query, however long that took.

## Fix

A draft stops between live queries, and works out again what the next one needs (`Stream::survey_again`). A nearest K is counted a strip at a time (`stream/nearest.rs`). The search for a frame's end stops between queries and between anchors, and looks only so far ahead (`stream/cap.rs`, and edges-7).
In the same scene the slowest honest answer took 0.1 s, and there was no failover. In the test the longest poll fell from 70 ms of counted work to under 5 ms.

The first version lost the empty frame that tells a client its new frontier, if that frame took several turns. The simulator found that, as clients that stayed behind.

## Test

`a_slow_readers_nearest_rows_are_found_in_slices` in `crates/gateway/tests/gateway/long_work.rs`.

## Cost

A frame of over 250 µs of work may wait for further turns.

## Review

An independent review measured the test's longest poll at 2.3 ms, which is one pass over the frame for each query's centre, and lowered the test's limit from 5 ms to 3 ms. It found two more steps that were not sliced (queries-581 and queries-582, both fixed).
