# queries-13: After a write to a shared table, a stop of the shared shard holds up snapshots of other tables

**Status:** fixed

## How it showed

With the shared shard down, a client that had written to a shared table got no snapshot of a healthy zone in 25 s.

## Cause

Every snapshot had to pass the client's answers in every shard of its frontier.

## Fix

Only a snapshot of a shared table waits for a write to one. No other can show that write, so S5 needs no exception for it.

## Test

In `crates/gateway/tests/gateway/resuming.rs`: `a_write_to_a_shared_table_holds_up_no_snapshot_of_other_tables`.

## Cost

None.

## Review

An independent review read the fix, and ran 860 new seeds of the simulator and 8 of the fuzzer. It found nothing.
