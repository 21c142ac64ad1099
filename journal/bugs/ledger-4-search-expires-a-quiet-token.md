# ledger-4: Another client's subscription expires a quiet token

**Status:** fixed

## How it showed

An independent tester that checked a record against every promise (a model) found it on real processes. A client that had missed only five lines, each a second old, was reset.

## Cause

A search for a row commits an empty transaction that is no part of a lull, and that had left the retention.

## Fix

The blanks of [cuts-3](cuts-3-quiet-token-expires-before-finalize.md) are sent in every cluster version, with the same two limits.

## Test

`a_gateway_gets_blanks_for_the_empty_transactions_that_have_expired` in the node's `feeds`.

## Cost

Each trim of a log decodes its last batch.
