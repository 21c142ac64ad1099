# ledger-4: Another client's subscription expires a quiet token

**Status:** fixed

## How it showed

An independent tester that checked a record against every promise (a model) found it on real processes. A client that had missed only five lines, each a second old, was reset.

## Cause

A search for a row commits an empty transaction that is no part of a lull, and that had left the retention.

## Fix

The run of empty transactions that a replica remembers for [cuts-3](cuts-3-quiet-token-expires-before-finalize.md) is sent as a lull. It is not stored, so the token still expires if every replica has restarted since it trimmed them.

Our first version sent blanks here too. Those have no stamps, so a frame could stop short of one, and a seed of the simulator broke R2.

## Test

`a_gateway_is_told_of_the_empty_transactions_that_have_expired` in the node's `feeds`.

## Cost

Each trim of a log decodes its last batch.
