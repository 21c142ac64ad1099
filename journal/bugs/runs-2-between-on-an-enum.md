# runs-2: `ctx.between` on an enum finds the wrong rows

**Status:** fixed

## How it showed

An independent tester of the game's runs (a model) found it on real processes. The range from bronze to gold found nothing, once another enum also had the name gold. A search for the prefix `q` also left out `q😀`.

## Cause

An index orders variants by their ids, which the world gives out in the order in which it meets names. It ordered strings by UTF-8, and JavaScript orders them by UTF-16.

## Fix

Each variant between the two ends, in the declared order, is searched for by itself. Indexes order strings by UTF-16. A range of values that have no order is rejected.

## Test

`a_range_has_an_enums_declared_order_and_javascripts_order_of_strings` in `crates/shard/tests/shard/ranges.rs`.

## Cost

One search for each variant in the range. Indexes are not stored, so no format changes.
