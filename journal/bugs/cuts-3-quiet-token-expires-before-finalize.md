# cuts-3: Before `finalize`, another client's stream expires a token that has missed nothing

**Status:** fixed

## How it showed

An independent tester of the newest fixes (a model) found it on real processes. Between an upgrade and `finalize`, a client whose zone had had no change was reset as `Expired`, because another client watched that zone and a busy one.

## Cause

Until `finalize`, zones close their time by `Ask::Head`, and neither a log nor a feed may have a lull, since release 0.3 cannot decode one.

## Fix

A replica remembers whether the last transactions that it trimmed were empty. A gateway that asks for the past from among them gets a run of blanks in their place, which both releases read.

That memory is not stored, and a run is at most 65,536 transactions long. So such a token still expires if every replica has restarted since it trimmed those transactions.

## Test

`a_gateway_is_told_of_the_empty_transactions_that_have_expired` in the node's `feeds`.

## Cost

A trim decodes the empty transactions at its end, and a mirror takes memory for each blank.
