# queries-261: A resume skips the changes of a row that came within a limit or a nearest K

**Status:** open

## How it showed

A client watched the nearest sign. While it was away, that sign was deleted and the next one changed twice. It got that one only as it was at the end, with no reset, although a connected client would have seen both changes.
A query with a limit does the same. The result is right after each frame, but S2 promises every matching change.

## Cause

A frame matches its changes by the cutoff and the reach of its start, and finds those anew only at its end.

## Fix

No fix has been tried yet. A change of the cutoff or the reach could end a frame, as a move does ([promises-1](promises-1-resume-hears-the-wrong-place.md)). In a crowd that would take a frame for nearly every transaction,
unless it did so only where a later change falls between the old bound and the new one.

## Test

These are expected to fail, in `crates/gateway/tests/gateway/open_bugs.rs`: `a_resume_has_the_changes_of_a_row_that_became_the_nearest` and `a_resume_has_the_changes_of_a_row_that_came_within_a_limit`.

## Cost

None.
