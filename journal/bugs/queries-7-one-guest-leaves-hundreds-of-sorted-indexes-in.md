# queries-7: One guest leaves hundreds of sorted indexes in a gateway, which then falls behind for everybody

**Status:** fixed

## How it showed

A guest subscribed once with each combination of a market's eight optional filters, and left. The gateway kept 690 MiB more, and a bystander's writes took over 13 s to show (L2).

## Cause

Each set of `==` filters got a sorted index, which was kept up for the life of the mirror.

## Fix

The same rows have at most 16 indexes with groups, beside one for each of the game's orders. An index that has not been read for 15 s gives way to a new one. Otherwise a query reads the finest index that has all its rows, and pays for the rows that its filters reject (`Mirror::substitute`).
The gateway then kept 39 MiB more, and the bystander was not held up. The upkeep is still charged to nobody, but it is bounded.

## Test

`only_a_few_combinations_of_filters_get_an_index_and_the_others_get_the_same_rows` in `crates/gateway/tests/gateway/long_work.rs`.

## Cost

While more than 16 combinations of filters are in use on the same rows, the latest ones are slower.

## Review

An independent review read the choice of a coarser index, and found that a scan's cursor stays valid if that choice changes between turns. A client that keeps 16 indexes in use makes others' further filters read more rows, but in slices, so no turn gets longer.
