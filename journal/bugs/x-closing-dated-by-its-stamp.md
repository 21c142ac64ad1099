# x-closing-dated-by-its-stamp: A backup's moment can have an empty transaction that was made later

**Status:** open

## How it showed

Seed 50110894 of `--focus backup` fails on `2567b02e`. The moment of 8.419 s has a zone's transaction that was made at 10.03 s, against B2. That transaction is empty, so no row of the restored world differs.

## Cause

When a zone loses its writer, the agent dates the transactions that are in doubt by the logical timestamp of the last. This one had a timestamp of 8.012 s, and a node had been paused in between.
By reading, only a closing can lag so, since it takes the timestamp that a gateway asked for. A transaction with changes is stamped by the clock, and any closing after it is stamped later still. We have not tested that.

## Test

Only that seed shows it.
