# record-4: A publish loses the events of queries that it does not change

**Status:** open

## How it showed

An independent tester that checked a record against every promise (a model) kept a client away during 72 MB of changes and a publish. The client got a `Redefined` reset, and lost 20 of 20 events of a query that had not changed.

## Cause

A redefined query's snapshot must be in the very next frame, so that frame must also hold all the missed changes. If they do not fit, the whole stream is reset.

## Fix

None yet. A frame should list the results that it drops, whose snapshots follow once the stream has caught up. That takes a feature bit, and a change in every client and in edges.

Taking the snapshot at the end of a short frame would need neither. But it would show an old token the past through the new query, which S7 forbids.

## Test

`a_publish_loses_no_event_of_an_unchanged_query_however_many_were_missed` in `crates/gateway/tests/gateway/publishing.rs` is expected to fail.

## Cost

None yet.
