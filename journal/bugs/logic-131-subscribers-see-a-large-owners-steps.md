# logic-131: Subscribers see the move or deletion of an owner of over 40 MiB in steps

**Status:** fixed

## How it showed

These were the exceptions W10 and W11 to C4 and R4. Until the last step, a subscriber saw rows whose owner was deleted, and a new subscription found only the rows that had arrived.

## Cause

Nothing bounds what a row owns, and a transaction has a bound, so the rows follow their owner in later transactions. [logic-6](logic-6-reply-overtakes-a-large-owners-rows.md) hid the steps from the game's logic, but the feed said nothing of them.

## Fix

- **A deletion** *condemns* all the rows in the owner's own transaction, which logs only their ids. To mirrors, pictures and the checker they are deleted there. The later steps *purge* them, and log the values that a reader needs to go back in time. A picture with a past therefore also has the rows that are condemned and not yet purged. A search for such a row waits for its purge. A first version missed that between the deletions of two owners, where a gateway would have been told of a row that its mirror lacked.
- **A move** is announced to its destination, which logs that it *expects* the owner's rows from the source until they have all come. Meanwhile a stream that reads those rows keeps the source in its frontier, so each row is in the true state wherever it is.

No stream waits for the steps. An earlier attempt changed only the gateway, and let no frame end between them. It could not help a mirror that began in the middle, and stopped every subscriber of the zone.

The checker no longer excuses a deletion. It allows a large owner's rows to depart after it, and checks that every query of them has them all.

## Test

In `crates/shard/tests/shard/completing.rs`: `subscribers_see_the_deletion_of_a_large_owner_whole`, `no_search_finds_a_row_of_a_large_owner_whose_deletion_waits_for_that_of_another` and `the_destination_of_a_large_owner_names_its_source_until_all_its_rows_have_come`.
In `crates/gateway/tests/gateway/large_owners.rs`: both tests.
In some seeds of the simulator's `--focus owners`, every player's items follow in steps while bots subscribe to them. `it_finds_a_stream_that_has_a_large_owner_without_its_rows` plants the bug.

## Cost

The log has four new kinds of change, the books a new note and a new errand, and the feed a new part and a new field. A deletion logs about 10 more bytes for each row, and a gateway that mirrors those rows drops them all in one step.
A new query of a moving owner's rows touches the zone that the owner has left, and waits if that has stopped.

## Review

An independent review read every reader of the new records: mirrors, pictures, key searches, checkpoints, restores, exports and `zonedb log`. Exports had the condemned rows, which is [backup-510](backup-510-export-has-rows-of-a-deleted-owner.md).
Both gateway tests fail when the gateway forgets the source of a move, and the values of condemned rows. 500 new seeds of `--focus owners` passed. The new bound in `sizes.rs` is on bytes, which the old one stood for.
Gateways were not tried with an owner of real size.
