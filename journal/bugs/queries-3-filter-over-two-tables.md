# queries-3: A filter over two tables went by the first table's type

**Status:** fixed

## How it showed

With `state` a string in one table and an enum in another, `.where("state", "!=", "hidden")` showed the hidden rows of the second.

## Cause

The filter's value was typed by the first table, and values of different kinds are never equal.

## Fix

`Select::check` refuses a filter whose column is of kinds that cannot be compared with one value. A publish applies it, and so does a gateway, for a game that is already published.

## Test

`a_filter_is_refused_if_its_column_means_another_thing_in_another_table` in `crates/script/tests/logic/soundness.rs`, and `a_filter_that_would_show_what_it_should_hide_is_refused` in `crates/gateway/tests/gateway/publishing.rs`.

## Cost

Subscriptions to such a query fail until the game reads the tables in two selects.

## Review

An independent review tried 15 pairs of column types in both orders, with constants and arguments, on a real cluster. They included integers with floats and keys, enums in different orders, and lists of those. Each query was refused or showed the right number of rows.
