# leads-1: While a column was retyped, a query's filter showed secret rows to everybody

**Status:** fixed

## How it showed

An independent tester of suspected bugs (a model) retyped `secret` from a number to a boolean, with a correct migration. A stranger whose query left out secret letters was sent all 500 in its rectangle.

## Cause

Queries read stored rows. Until its rewrite, a row has the default in a new or retyped column, and the old value in any other.

## Fix

A subscription requires the migrations that were published before it was made or redefined. A row that lacks one matches nothing, and no frame ends while such a row is among those that the query chooses from, or is aimed by. The client is told that it is stalled. [The design](../migrations.md#queries) has the other options.

The first fix left out only rows without a value in a new column. A new filter on a column that was migrated in place could then add a hidden row and remove it within one frame.

## Test

The gateway's tests in `migrations`, above all `a_new_filter_on_a_column_that_is_migrated_in_place_reveals_no_row_that_comes_late`, and the cluster test `migrations::no_query_shows_filters_or_follows_a_dropped_value_in_the_column_that_has_its_id`.

## Cost

A new subscription waits until the sweep has passed the rows in its scope, and for a failed row until the correction. `keeps` does not shorten that, since gateways do not know it. A query of a table that has had a migration costs as much as a filtered one, for good, and its seal is about five bytes longer for each such table.
A subscription that a gateway of release 0.3 has made goes on by that release's rule until it ends.
