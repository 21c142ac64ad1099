# reed-1: The Rust client gives a failed subscription as a whole, empty result

**Status:** fixed

**Class:** wrong answer

Found by an independent tester of the clients and connectors (a model).

## How it showed

After a publish had dropped a query, `whole_snapshot` gave no rows at a position at which it had given five, until the next frame.

## Cause

Whether there was a result went by the rows that the core held, while reading them also needed the subscription to be wanted.

## Fix

Every reading takes the query's name from the result itself, so the rows stay until the frame that deletes them. TypeScript and C# read both from one result already.

## Cost

None.

## Test

`a_failed_subscription_has_its_rows_for_as_long_as_it_has_a_result` in `crates/client/src/client/tests.rs`. It failed without the fix. The finder's script holds.
