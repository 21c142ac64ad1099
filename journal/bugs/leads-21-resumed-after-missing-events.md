# leads-21: A client is told that it missed nothing, after it missed events

**Status:** fixed

## How it showed

An independent tester (a model) found it while following up leads. A publish redefined a query while its client was away. The client missed five events, and `zonedb subscribe` said "resumed, with nothing missed".

## Cause

All three libraries reported a resume for any first frame without a `reset`. They had no event for a result that is replaced alone.

## Fix

A subscription is reported as replaced at every snapshot after its first, whatever the cause: a reset, a publish, a discarded token, another player or a violation. A resume is reported only if every subscription that had been ready, and is still wanted, goes on from its result.

Reporting a reset instead would have needed no new event. But a reset means that every result is replaced, and an application that clears its state on one would lose the other queries' rows.

## Test

`a_client_whose_result_is_replaced_as_it_comes_back_is_not_told_that_it_resumed`, in `crates/client/tests/core.rs`, and the scene "a client that comes back to a redefined or dropped query has not resumed" in `clients/vectors.json`.

## Cost

Rust's `Event` has one more variant. A reconnect may now be followed by neither a resume nor a reset.
