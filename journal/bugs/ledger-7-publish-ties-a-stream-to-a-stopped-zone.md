# ledger-7: After a publish, unsubscribing from a stopped zone frees nothing

**Status:** fixed

## How it showed

An independent tester that checked a record against every promise (a model) found it on real processes. No `ended`, reset or write of its own came to the client in 20 s.

## Cause

Every frame had to have the redefined query's snapshot, which was later than the stopped zone. So no frame could drop that zone.

## Fix

If a stalled client ends a subscription, the next frame drops its redefined results. Until an upgrade is finalized, the stream is reset instead.

## Test

`unsubscribing_from_a_stopped_zone_frees_a_stream_whose_other_query_is_redefined` in the gateway's `publishing`.

## Cost

None.
