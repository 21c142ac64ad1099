# x-checker-forgets-a-shared-read: The checker blamed a refusal that the shared shard had caused

**Status:** fixed
**Class:** false alarm

## How it showed

Seed 1 of the simulator's `--focus shared` broke L3 on `70d1cac3`: two calls were refused, though their row was in a running zone.

## Cause

The product was right. All nodes had restarted without a machine that the shared shard needed, so none had a copy of its tables. Both calls read such a table, and [only those wait](../../docs/operating/waits.md#the-shared-shard). The same player's other calls committed meanwhile.
The checker went by a call's row alone.

## Fix

The simulator tells the checker which call reads a shared table, and which outages of the shared shard began with a restart of all nodes. Only that call's refusal is excused, and only within such an outage.

## Test

`l3_excuses_only_a_call_that_reads_shared_tables_and_only_while_no_node_has_a_copy` in `testing/sim/tests/checks.rs` has the excuse and both near misses.
