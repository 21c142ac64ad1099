# queries-260: A frame shows a zone ahead of the shared version that it used, or part of one version

**Status:** open

## How it showed

The record check meets both in nearly every run. A client sees an item that was sold at a new price before it sees that price. And a subscriber sees a change from a file in steps of about 128 KiB, although it is one version (D1). Both break R2.

## Cause

A zone's transaction does not tell gateways which shared version it read, so they take any position of the shared shard to be consistent with any frontier. A file is logged as several transactions, and a frame may end at any of them.

## Fix

No fix has been tried yet. A zone could raise a need on the shared shard when it takes a new version. But a stream that watches a shared table would then stall with that shard, unless gateways could read a zone's copy of it.
For a file, a feed would have to mark the transactions at which no frame may end.

## Test

`no_frame_shows_a_zone_that_has_used_a_version_before_it_shows_that_version` in `crates/gateway/tests/gateway/open_bugs.rs`, which is expected to fail. The steps of a file have no such test, but `audit/record/run --strict` fails on them.

## Cost

None.
