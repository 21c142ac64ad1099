# record-4: A publish loses the events of queries that it does not change

**Status:** fixed

## How it showed

An independent tester that checked a record against every promise (a model) kept a client away during 72 MB of changes and a publish. The client got a `Redefined` reset, and lost 20 of 20 events of a query that had not changed.

## Cause

A redefined query's snapshot had to be in the very next frame, so that frame also had to hold all the missed changes. If they did not fit, the whole stream was reset.

## Fix

That frame now [drops the result](../partial-resets.md#dropping-a-result), and the snapshot follows once the stream has caught up.

Taking the snapshot at the end of a short frame would show an old token the past through the new query, which S7 forbids.

## Test

`a_publish_loses_no_event_of_an_unchanged_query_however_many_were_missed` in the gateway's `publishing`, `a_subscription_whose_result_is_dropped_is_made_again_on_the_next_gateway` in the edge, and a scene that all three libraries replay.

## Cost

The redefined query has no result meanwhile. An edge of release 0.3 would forget its subscription, so the whole reset remains until `finalize`.
