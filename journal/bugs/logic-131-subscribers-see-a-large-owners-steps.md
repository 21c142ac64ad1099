# logic-131: Subscribers see the move or deletion of an owner of over 40 MiB in steps

**Status:** open

## How it showed

The owner goes first. Until the last step, a subscriber sees rows whose owner is deleted, and a new subscription finds only the rows that have arrived. That is an exception to C4 and R4.

## Cause

Nothing bounds what a row can be given, and a transaction has a bound. Gateways know nothing of which rows are withheld.

## Fix

None has been kept. [logic-6](logic-6-reply-overtakes-a-large-owners-rows.md) hides the steps from the game's logic only. For a move, the feed could name the source of a withheld owner, and a query of that owner could keep the source in its frontier.
For a deletion, mirrors could drop an owner's rows at the owner's deletion. Both change what a frame holds, and the checker with it.

One attempt changed only the gateway. A mirror noted the positions from an owner's deletion or departure until it had no rows left there, and no frame could end between them. That broke no other promise in 116 seeds of `--focus owners`. It was dropped for three reasons, found by reading:

- It cannot help a move's destination, or a mirror that begins in the middle or lacks the owner's table. Nothing in their feed says that rows are missing.
- A gift that arrives during a deletion stays, so the mirror would never see the end.
- It stops every subscriber of the zone for all the steps, which any two players can cause: see [access-16](access-16-deleting-a-large-owner-stops-its-zone.md).

So the feed and its pictures must name the withheld owners, and only the streams that read such an owner's rows may wait. That changes the log's format, and is left to try.

## Test

In `crates/shard/tests/shard/completing.rs`: `subscribers_see_the_deletion_of_a_large_owner_whole` and `subscribers_see_the_move_of_a_large_owner_whole`, which are expected to fail.
`--focus owners` of the simulator makes such owners, and its check of C4 excuses them (`Setting::carried_rows`).

## Cost

None.
