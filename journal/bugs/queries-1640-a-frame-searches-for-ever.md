# queries-1640: A stream whose query reads a column through another row searches for ever, and sends no further frame

**Status:** fixed

## How it showed

A sweep of new simulator seeds found it, in seed 2124123 of a build before the fix. 28 s after the last fault, two clients had still had no frame (L1).
They got heartbeats and answers, and were not told of a stall. Their gateway searched for the same three rows about 20 times a second for each, and each search took a transaction.

## Cause

A frame first ends at a column's change, and searches for the rows that the column then names. Those rows' shards join the frame, which can move its end beyond a further change. It then needs other rows.
`want_rows` forgot every row that the latest try had not asked for. The next try began at the first end again, lacked the forgotten rows, and forgot the others in turn.

The rows that a query's first column names later are searched for ahead and kept, which hides the fault in simple queries. Rows that are named through a second column are not among those. Release 0.2 has the same rule of forgetting.

## Fix

A stream forgets such rows at most once after each frame. So each try keeps what the earlier ones have found. Rows still do not pile up in a stream that stays behind, since it forgets them as it moves on.

## Test

`a_frame_that_needs_other_rows_once_a_zone_has_joined_it_does_not_search_for_ever`, in `crates/gateway/tests/gateway/frame_ends.rs`, fails without the fix. The seed passes on its commit with the fix added.

## Cost

Until its next frame, a stream keeps the searches of all its tries at that frame, and not only those of the last. The limit on an identity's rate of searches still applies.

## Review

An independent tester showed the bug on real processes, where 4 of 4 resumes stuck without the fix and none of 104 with it. In 698 resumes through 34 kills of nodes, no forbidden row was shown and no stream was reset.
