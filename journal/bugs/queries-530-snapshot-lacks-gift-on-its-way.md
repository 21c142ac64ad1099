# queries-530: A snapshot lacks a row that its client's call has given to an owner in another zone

**Status:** partly fixed

## How it showed

A call creates a row for an owner in another zone, or gives one to it. The client is answered, and subscribes to that owner's rows. If the row is still on its way through a third zone, the snapshot lacks it, and it follows as a change. This breaks S5.

## Cause

A zone that does not know where an owner is sends its rows to the home of the owner's key, which sends them on. The snapshot reads the zone of the answer and the owner's zone ([queries-16](queries-16-snapshot-lacks-own-move.md)), and the row is in transit to the home, in the home, or in transit from it.

## Fix

A writer's reply names the rows that its transaction has sent without their owners, one for each owner. A connection remembers the last 256 (`stream/sources.rs`).
The gateway follows each of those rows until a writer says that it is with its owner (`Ask::Landing`), and then looks for the owner itself ([queries-960](queries-960-snapshot-lacks-the-rest-of-a-gift.md)). A snapshot that may be of such an owner's rows waits for that, and reads no zone from before it.

**What is left:** the gateway does not know of a gift that was made on an earlier connection, by a request, by a call whose first answer was lost, or before 256 later ones.
We worked out three ways to close that, and built none. A search that follows the owner's pointers from its home misses a row once the home has heard of a later move.
A home that acknowledges a row only once it has passed it on can deadlock, because acknowledgements are cumulative and two zones can wait for each other.
An answer that waits for the row needs a durable record of every gift, and a notice from the zone in which it comes to rest. That is the one left to try.

## Test

`a_snapshot_has_a_row_that_its_clients_call_has_sent_by_way_of_its_owners_home` and `a_gift_on_its_way_holds_up_only_the_snapshots_of_its_owners_rows` in `crates/gateway/tests/gateway/own_writes.rs`,
and `an_answer_names_its_gifts_and_none_has_landed_before_it_is_with_its_owner` in `crates/shard/tests/shard/moves.rs`.
The rest is shown by `a_snapshot_has_a_gift_that_its_gateway_has_not_been_told_of` in `crates/gateway/tests/gateway/open_bugs.rs`, which is expected to fail.

## Cost

Each gift takes up to two more requests and two empty transactions. Such a snapshot waits while a zone on the row's way is stopped, and so do the client's other new subscriptions.
The fix caused [queries-842](queries-842-old-gift-holds-up-snapshots.md).
