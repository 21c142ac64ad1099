# ledger-5: A client that keeps calling gets no snapshot that needs a quiet zone

**Status:** fixed

## How it showed

An independent tester that checked a record against every promise (a model) found it on real processes. A player who took 20 steps a second saw none of them, and got no snapshot, until it stopped.

## Cause

A snapshot had to pass the client's latest answer. Another answer came before each closing did.

## Fix

A snapshot must pass only the answers that had come when it became due.

## Test

`a_client_that_keeps_calling_does_not_outrun_the_closing_that_its_snapshot_waits_for` in the gateway's `cuts`.

## Cost

None.
