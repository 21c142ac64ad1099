# queries-2631: The first snapshot of a restless owner's rows is put off again and again

**Status:** open

## How it showed

Ten players in a world of 2 by 2 zones each owned about 1,200 rows, and crossed a border at every step. A new subscription to `ownedBy` got empty frames, and no `Stalled`, before its snapshot. No fault was needed.
On a machine with a load of 220 to 300, that took 0.6 to 20 s in 11 tries, and once over 30 s in a longer run. Commit 23e19fe7 took 0.1 to 6.4 s in 15 tries beside it. Every result was right.

## Cause

It has been narrowed down. Four owners of 1,200 rows went round four zones, and one gateway of a debug build took ten subscriptions in turn. The first for each owner took 1.2 to 5.0 s, and each later one 0.1 to 0.4 s, while all went on moving.
So neither the search for the owner nor the snapshot itself is slow. The likely cause is that a new owner widens the feed filter of each zone that it passes, one after another, and that each widening fetches the zone's whole table again. That has not been confirmed.

## An unfinished fix

A trace showed that the zones of the owner's path are fetched one after another, and most of them twice. [A patch](../restless-owner.patch) fetches each once, and searches for the owner up to eight more times so that they are fetched together.
It makes the test below pass, but not one for an owner that sets out later. It is not applied, since it has had neither the full tests nor a run on real processes.

## Test

`the_first_snapshot_of_a_restless_owners_rows_is_not_put_off` in `crates/gateway/tests/gateway/large_owners.rs` is expected to fail. If a feed snapshot takes 1 s, the first snapshot takes 1.1 s for an owner that stays, and 3.1 s for one that goes round three zones.
That fits one fetch after another. The delay stands for the rows and the load, so the test does not show why a fetch is slow.
