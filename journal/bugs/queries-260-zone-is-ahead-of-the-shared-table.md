# queries-260: A frame shows a zone ahead of the shared version that it used, or part of one version

**Status:** fixed

## How it showed

The record check meets both in nearly every run. A client sees an item that was sold at a new price before it sees that price. And a subscriber sees a change from a file in steps of about 128 KiB, although it is one version (D1). Both break R2.

## Cause

A zone's transaction does not tell gateways which shared version it read, so they take any position of the shared shard to be consistent with any frontier. A file is logged as several transactions, and a frame may end at any of them.

## Fix

A zone's transaction raises a need on the shared shard for the version that it uses. Each step in the middle of a file needs its own shard's next transaction, and no frame ends at such a step.
A stream that goes on without the shared shard does so only while its zones need no more than the client has. The checker works out both kinds of need from the stories.

## Test

`no_frame_shows_a_zone_that_has_used_a_version_before_it_shows_that_version` and `a_version_that_is_made_in_steps_comes_in_one_frame` in `crates/gateway/tests/gateway/frame_ends.rs`. The simulator and the record check now count both as R2.

## Cost

A stream that watches a shared table waits if its gateway cannot read a version that one of its zones has used. It is told that it is stalled.
A version comes in one frame, so a subscription fails with `Limit` if one version changes more of its result than the limit for a snapshot. It may be made again.
L3 states the wait in its own row. It is milder than a wrong result.

## Review

An independent review ran 160 new seeds with shared tables, and read how a stream fares if the shared shard stops in mid-upload. It found nothing. The wait is the price of R2, since a gateway that cannot read a version cannot know that it left a result alone.
The checker excused it for any version that a frame's zones had used, even one that was made after the outage. It now does so only if a zone used the version before the frame was overdue.
