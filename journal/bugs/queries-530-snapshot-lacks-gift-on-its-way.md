# queries-530: A snapshot lacks a row that its client's call has given to an owner in another zone

**Status:** fixed

## How it showed

A call creates a row for an owner in another zone, or gives one to it. The client is answered, and subscribes to that owner's rows. If the row is still on its way through a third zone, the snapshot lacks it, and it follows as a change. This breaks S5.

## Cause

A zone that does not know where an owner is sends its rows to the home of the owner's key, which sends them on. The snapshot reads the zone of the answer and the owner's zone ([queries-16](queries-16-snapshot-lacks-own-move.md)), and the row is in transit to the home, in the home, or in transit from it.

## Fix

The giving zone keeps a durable record of each gift, which is the rows that one transaction sends to one owner (`crates/shard/src/gifts.rs`). Its log shows the gift with the caller's session.
The bundle names that transaction on every leg, and the zone in which the rows come to rest sends a notice back. The giving zone then logs the landing, which needs that arrival and the owner's departures from other zones.

A snapshot already reads the zones that have answered its client. If it is of an owner's rows, it now waits until it can read them from after the landings of that session's gifts to that owner (`check_gifts` in `crates/gateway/src/stream/sources.rs`).
All of this is in the log, so it holds on any gateway, for a call that was sent again, and for any number of gifts. A step of an exchange holds its message until its gifts have landed, and the message then carries what the landings need.

### Earlier attempts

In the first fix, a writer's reply named one row of each gift, and the gateway searched for that row. It could not know of a gift that was made on an earlier connection, by a request, by a call whose first answer was lost, or before 256 later ones.
It also caused [queries-842](queries-842-old-gift-holds-up-snapshots.md), and left [queries-960](queries-960-snapshot-lacks-the-rest-of-a-gift.md) and [queries-985](queries-985-gift-whose-first-row-is-deleted-on-the-way.md). Those searches are gone.

We rejected three other ways. A search that follows the owner's pointers from its home misses a row once the home has heard of a later move.
A home that acknowledges a row only once it has passed it on can deadlock, because acknowledgements are cumulative and two zones can wait for each other.
An answer that waits for the row would leave a plain call unanswered while the owner's zone is stopped.

## Test

`crates/shard/tests/shard/gifts.rs` tests the record, through failovers, a moving owner, a deleted owner, an exchange and a restore.
`a_snapshot_has_a_gift_that_its_gateway_has_not_been_told_of` and the tests around it in `crates/gateway/tests/gateway/own_writes.rs` test the wait.

On real processes, with 1.5 s of delay from the owner's home to its zone, 9 of 9 snapshots lacked a gift that was made before a reconnect, by a call that was sent again, or by a request. Now none does.

## Cost

A gift takes one more envelope, and one more transaction in the giving zone. It no longer takes two requests and two empty transactions. Logs, checkpoints and feeds have new records. We have not measured this under load.

Such a snapshot waits while a zone on the row's way is stopped, and so do the client's other new subscriptions. The client is told that the first zone on that way has stalled it, which may not be the one that has stopped.
The giving zone counts as one from which rows are on their way until it has heard of the landing. An exchange that gives a row now waits for the owner's zone too, where it used to wait only for the first zone on the way.

If an operator accepts a loss of data that includes a gift on its way, that gift never lands. Its exchange then never ends, and its session gets no new snapshot of that owner's rows. A client that starts afresh does not wait.
A restore drops all such records only if it finds that the zones disagree. If the loss has left no disagreement by then, the record stays in the restored world.

## Review

An independent tester attacked the present fix on real processes, and found no wrong answer. None of 7,065 snapshots lacked a gift through 17 kills of nodes, where 27 of 1,313 did with the earlier code.
Every gift arrived once through an upgrade from 0.2, a kill of all servers and three restores, and 1,274 trades in Wolfmarch conserved all items.
The tester found three regressions in availability, [calls-1300](calls-1300-exchanges-that-wait-for-gifts-take-all-room.md), [calls-1301](calls-1301-acknowledgements-rescan-waiting-exchanges.md) and [queries-1302](queries-1302-later-subscription-delays-earlier-ones.md). The first two are fixed, and the third in part.

The tester also reviewed the checks that this fix had changed, and found two that had become weaker.

- The check of C7 had come to accept any raised step in any shard, in a message that had waited for a gift or had been sent before the record began. It now accepts none beyond the needs that the forwarding shard's log has stated by then, or beyond that shard's own position. The same bound now holds for the shards to which the step sent rows.
  `a_message_that_has_waited_for_a_gift_gains_no_step_beyond_what_its_shard_needs` in `testing/checker/src/promises/post.rs` tests this.
- No test asserted any longer that the answer to a call says that it has sent rows. `an_answer_says_whether_its_call_has_sent_rows` in `crates/shard/tests/shard/moves.rs` does so again.

The check of C7 now also requires that a gift is logged once, and that each landing is of a gift that is on its way. It does not require that a landing is logged in the end, beyond what the checks of progress ask of exchanges and snapshots.
Two more checks became looser with this fix, and that tester reviewed and accepted both. The checker's L3 counts the zones of a gift's owner as touched by an exchange, which is the price that is stated above.
And `crates/shard/tests/shard/sizes.rs` does not count the record of a gift among a transaction's changes, though it keeps its bound on bytes.
