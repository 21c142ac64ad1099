# queries-2631: The first snapshot of a restless owner's rows is put off again and again

**Status:** fixed

## How it showed

Ten players in a world of 2 by 2 zones each owned about 1,200 rows, and crossed a border at every step. A new subscription to `ownedBy` got empty frames, and no `Stalled`, before its snapshot. No fault was needed.
On a machine with a load of 220 to 300, that took 0.6 to 20 s in 11 tries, and once over 30 s in a longer run. Commit 23e19fe7 took 0.1 to 6.4 s in 15 tries beside it. Every result was right.

## Cause

It has been narrowed down. Four owners of 1,200 rows went round four zones, and one gateway of a debug build took ten subscriptions in turn. The first for each owner took 1.2 to 5.0 s, and each later one 0.1 to 0.4 s, while all went on moving.
So neither the search for the owner nor the snapshot itself is slow. A trace showed that the zones of the owner's path were fetched one after another, since each mirror shows only the next. Most were fetched twice: once for the owner's row, and once for its tables.

## Fix

A snapshot fetches a zone's tables together with the owner's row. While it waits, it searches for the owner up to eight more times, 100 ms apart, so that the zones of the path are fetched together. No frame rests on those searches.

## Test

`the_first_snapshot_of_a_restless_owners_rows_is_not_put_off`, in `crates/gateway/tests/gateway/large_owners.rs`. If a feed snapshot takes 1 s, the first snapshot took 1.1 s for an owner that stays, and 3.1 s for one that goes round three zones.

## An owner that sets out late

An owner that set out after the last search was still followed zone by zone. Searches without end would cost every waiting snapshot ten requests a second, so they now begin again whenever the snapshot turns out to need another zone.
An answer is also used at the next turn, and no longer only at the next search. `the_first_snapshot_of_the_rows_of_an_owner_that_sets_out_late_is_not_put_off` was expected to fail, and now passes.

## Cost

Up to eight searches for each further zone that a snapshot of an owner's rows waits for.
