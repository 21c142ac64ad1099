# waits-1: One failed row freezes a client's chat, if the publish redefines all its queries or the client is reset

**Status:** fixed

## How it showed

An independent tester of the newest fixes (a model) found it on real processes. The chat read no migrated table, and got none of ten lines.

## Cause

The fix of cuts-5 dropped results only for the sake of a query that was not redefined, and never in a reset.

## Fix

They are dropped whenever the connection has two subscriptions, and in a reset once one of its snapshots has met such a row.

## Test

`a_failed_row_holds_up_no_other_snapshot_of_a_publish_or_of_a_reset` in the gateway's `migrations`.

## Cost

None.
