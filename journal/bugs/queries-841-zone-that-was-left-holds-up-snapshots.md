# queries-841: No snapshot comes while a zone is stopped that the player passed through long ago

**Status:** fixed

## How it showed

An independent tester of the fixes to streams found it on real processes. Twelve players teleported through a zone, which stopped 40 s later. None of them got another snapshot until it was back. This breaks L3. The second fix of [queries-16](queries-16-snapshot-lacks-own-move.md) caused it.

## Cause

A stream forgot a zone that had sent rows only in the frame that left it, and only if the zone had released those rows by then. That frame has the arrival, but seldom the release.

## Fix

A row also counts as arrived if the frame has its arrival, and later snapshots are no earlier than that. Every 400 ms, a stream also forgets those zones whose mirrors show that the rows have been released (`stream/sources.rs`).
A zone that the gateway does not mirror is remembered until the next snapshot, which is part of [queries-880](queries-880-snapshot-waits-for-a-zone-that-sent-nothing.md).

## Test

`a_zone_that_a_frame_has_shown_the_player_to_have_left_holds_up_no_snapshot` and `a_zone_that_has_released_its_rows_since_the_stream_left_it_holds_up_no_snapshot` in `crates/gateway/tests/gateway/own_writes.rs`.

## Cost

A connection looks for the mirror of each zone that it remembers, every 400 ms.

## Review

An independent tester reran the script that first showed the bug on real processes, and it held.
