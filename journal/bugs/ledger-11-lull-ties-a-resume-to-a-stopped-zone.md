# ledger-11: After a lull, a client that resumes cannot leave a stopped zone

**Status:** fixed

## How it showed

An independent tester that checked a record against every promise (a model) found it on real processes. The client ended its only subscription to the stopped zone, and had no frame in 20 s.

## Cause

To leave a zone, a stream must read its views' centres. It stood before a lull, where its own zone's mirror had no history.

## Fix

It passes its lulls to read them.

## Test

`a_token_from_before_a_lull_can_leave_a_stopped_zone` in the gateway's `cuts`.

## Cost

None.
