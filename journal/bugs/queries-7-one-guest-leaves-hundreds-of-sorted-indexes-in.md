# queries-7: One guest leaves hundreds of sorted indexes in a gateway, which then falls behind for everybody

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

A market of 40,000 listings has a search with eight optional `==` filters and a limit. In 25 s a guest subscribes once with each combination, and leaves. The gateway keeps 690 MiB more, and at 4,000 new prices a second a bystander's write took 13 s to show in one run and over 20 s in another. The control keeps 4 MiB more and is not late. Each further filter doubles the cost. This breaks L2.
`IndexRange::new` (`plan/limit.rs`) makes an index for each set of filters that are given. `Mirror::sort` (`mirror/sorted.rs`) keeps it for the life of the mirror, and `SortedIndexes::update` maintains them all at nobody's expense.
Drop an index that no live query has read lately, bound their number or size for each mirror with a fall back to a coarser one, and charge their upkeep.

## Fix

No fix has been tried yet.

## Test

[`queries/guest_leaves_indexes_behind.py`](../../known-bugs/queries/guest_leaves_indexes_behind.py), which is expected to fail.
