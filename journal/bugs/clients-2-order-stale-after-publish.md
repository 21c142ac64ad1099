# clients-2: Results kept their old order after a publish

**Status:** fixed

## How it showed

After `.orderBy("gold")` became descending in a query with no limit, React, C# and Rust still sorted upwards.

## Cause

A plan's fingerprint had the order only as a part of a limit, so no reset came.

## Fix

The fingerprint has every order.

## Test

`an_order_without_a_limit_is_part_of_the_fingerprint` (gateway).

## Cost

Such a publish resets the query's subscribers. A token of an earlier release with such a query gets one reset.

## Review

An independent review reversed the order while the client was offline. The resumed result had the new order.
