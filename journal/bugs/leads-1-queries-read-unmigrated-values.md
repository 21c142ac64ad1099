# leads-1: While a column was retyped, a query's filter showed secret rows to everybody

**Status:** partly fixed

## How it showed

An independent tester of suspected bugs (a model) retyped `secret` from a number to a boolean, with a correct migration. A stranger whose query left out secret letters was sent all 500 in its rectangle.

## Cause

Queries read stored rows. Until its rewrite, a row has the default in a new or retyped column, and the old value in any other.

## Fix

No frame ends while a row that a query chooses among, or is aimed by, lacks a migration that may change a column which the query reads. That includes failed rows and rows in transit. The client is told that it is stalled. Within the frame that follows, a row matches nothing while it has no value in a column that came with the migration. [The design](../migrations.md#queries) has the other options.

## What is open

A publish may give a query a new filter on an existing column, and migrate that column in place. If a row that is behind comes into that query's scope after its snapshot, the next frame may add the row by its old value, and remove it again at its rewrite. The result after each frame is true, but the client has been sent the row.

Leaving such rows out of every filter would break S2 for the queries that have not changed. A gateway can tell the two apart only if the schema records which queries are newer than a migration, and that needs a new stored record.

## Test

The gateway's tests in `migrations`, of which `a_new_filter_on_a_column_that_is_migrated_in_place_reveals_no_row_that_comes_late` is expected to fail, and the cluster test `migrations::no_query_shows_filters_or_follows_a_dropped_value_in_the_column_that_has_its_id`.

## Cost

A connection gets no frames until the sweep has passed the rows in its live queries' scopes, and a failed row stalls its readers until the correction. `keeps` does not shorten that, since gateways do not know it. A query that reads a column which came with a migration costs as much as a filtered one, for good, and gets a new snapshot when it moves between gateways of releases 0.3 and 0.4.
