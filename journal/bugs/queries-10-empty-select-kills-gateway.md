# queries-10: A select of no tables killed the gateway of its first subscriber

**Status:** fixed

## How it showed

`[q.from().keys(1), q.from(ware).all()]`, with a shared `ware`, was published. Each subscription aborted a gateway with "the shard is in the cut".

## Cause

A gateway tells from a query's first select whether it reads shared tables.

## Fix

A publish refuses such a select. If one is already published, a gateway leaves it out, since it matches nothing.

## Test

`a_select_of_no_tables_is_refused` in `crates/script/tests/logic/soundness.rs`, and `a_select_of_no_tables_stops_no_gateway` in `crates/gateway/tests/gateway/publishing.rs`.

## Cost

None.

## Review

An independent review published some 40 odd queries on a real cluster, many with their declarations changed afterwards: no selects, an empty select last, shared tables mixed with others, and wrong operands. Each was refused, failed its subscription or was served. No server died. A game that already had such a select was not tried.
