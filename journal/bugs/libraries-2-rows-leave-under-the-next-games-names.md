# libraries-2: A Rust program never hears its rows leave, if one publish ends its query and renames their table

**Status:** fixed

## How it showed

An independent tester of the client libraries (a model) found it. After the publish, typed callbacks were never called again. An untyped one heard of deletions from tables in which it had never held a row.

## Cause

The core dropped a failed result by the new game's schema. The generated callback matched on the table's name, and passed over the names that it did not know.

## Fix

Each result keeps the schema under which its rows last changed, and is dropped by that, whatever drops it.

## Test

`rows_leave_by_their_old_names_when_a_publish_ends_their_query_and_renames_their_table`, among the cluster tests. The scene "a failed query's rows leave under their old table's name" in `clients/vectors.json` holds all three clients to it.

## Cost

One pointer for each subscription.
