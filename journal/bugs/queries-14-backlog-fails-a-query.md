# queries-14, queries-15: A backlog fails a small query with `Limit` if an aim changed while the client was away

**Status:** fixed

## How it showed

A guest missed 20 MB of changes. If its player had also stepped to a zone's edge, or joined a guild, its subscription ended with "the query's result is too large".

## Cause

A frame could not be cut short if it lacked a mirror, or if an aiming column had changed. The whole backlog then had to fit in one frame.

## Fix

A frame that is cut short asks for the mirrors that it lacks, with enough of their past. A column's change is a pivot ([promises-1](promises-1-resume-hears-the-wrong-place.md)), so `may_end_early` is gone, which was also the cause of queries-6.
The first report of queries-14 had the changes happen while the player was out of range, so that none of them is owed any more. The test keeps them in range.

## Test

In `crates/gateway/tests/gateway/resuming.rs`: `a_backlog_that_is_larger_than_a_frame_fails_no_query_when_an_aim_has_changed`.

## Cost

None.

## Review

An independent review agreed that the first script was wrong. Its player stands 40 m from the changing row with a radius of 20 m, so a connected client would get none of those changes either.
With the player 17 m from the row, the script fails on `501c02f` with `Limit`, and now gets all 400 changes.
