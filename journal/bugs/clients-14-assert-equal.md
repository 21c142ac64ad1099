# clients-14: `assert.equal` was wrong for lists, buffers and sets

**Status:** fixed

## How it showed

`new Array(3)` equalled `[]`, any two buffers were equal, and equal sets of objects were not.

## Cause

It ignored lengths and contents that are not members, and compared the members of sets by identity.

## Fix

It compares all of those by value, and refuses weak collections.

## Test

In `crates/zonedb/tests/cluster/game_tests.rs`: `equal_compares_all_that_values_hold`.

## Cost

None.

## Review

An independent review compared 11 unequal pairs, among them maps with objects as keys, sets with equal members, typed arrays, views and sparse lists. Each was told apart.
