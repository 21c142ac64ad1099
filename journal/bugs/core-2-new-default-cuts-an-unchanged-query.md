# core-2: A new default cuts a query that has not changed, and its client loses events

**Status:** fixed

## How it showed

An independent tester of the core (a model) gave a default to a required column by which a query filtered. A client that was away for a second heard 0 of 5 events. Widening the filter's parameter to a float did the same.

## Cause

A plan's fingerprint covers how values are stored: each column's default, and whether a number is an integer.

## Fix

A plan also has a *meaning*, which leaves out defaults, the types of whole numbers and the order of filters. A query is unchanged if that is. The fingerprint stays beside it, for tokens that move between releases.

Another order of a query's selects still redefines it, since a token keeps each select's state by its place.

## Test

`a_new_default_a_wider_parameter_or_another_order_of_filters_redefines_no_query` in the gateway's `publishing`.

## Cost

A seal is ten bytes longer for each query whose meaning is not its definition.
