# queries-2346: After an accepted loss of data, a running gateway serves a mix of two histories

**Status:** fixed

## How it showed

An independent tester lost five calls with `zonedb stop-waiting --accept-data-loss`, and then made twenty more. A new client of a gateway that had kept running got the five lost rows, and lacked five of the new ones.

## Cause

A gateway opened a feed again by position alone. The node waited until its log had passed that position, and the gateway appended what followed to its mirror of the lost history.

## Fix

A reader now names the stamp of its last transaction as well as the position. Stamps rise along a log, so a replica knows that the transaction is lost if its **committed** log has another stamp at that position, or has reached that stamp at an earlier position.
It then ends the feed as `Diverged`, and sends nothing. A replica that is only behind, or a deposed writer, has a prefix of the true log and can find neither. No timeout and no belief about who leads is involved.

A zone that nobody calls would never show the loss. So a writer that is asked for a position beyond its log makes an empty transaction. A deposed writer cannot commit that.

The gateway drops that shard's mirror. Each client with the shard in its frontier gets a last frame, whose token no gateway will believe, and is disconnected. It reconnects and gets a `BadToken` reset.
A reset on the same connection would not do, because an edge holds a stream to the positions that it has shown. The ordinary token would not do either ([queries-2420](queries-2420-token-of-lost-transactions-is-believed.md)).
Threads share a feed only if their stamps agree, and a new mirror that contradicts the old one does not replace it. `zonedb log --follow` had the same fault, and now exits with an error.

If a replica has trimmed its log beyond the position, it cannot compare. The gateway then takes a new picture, as before.

Other readers were looked at. The backup agent already compares stamps. A writer's copies of a neighbour's rows lapse after 2 s of silence, and a new writer begins with a snapshot, so reading found no fault there.
Nodes' copies of the shared tables do have one ([backup-2421](backup-2421-node-keeps-lost-shared-tables.md)). Snapshots can still stall until the zone has regained its position ([backup-241](backup-241-running-world-after-lost-transactions.md)).

## Test

- In `crates/gateway/tests/gateway/losses.rs`: `a_client_that_has_seen_lost_transactions_is_sent_away_with_a_token_that_gets_a_reset`.
- In `crates/node/tests/node/feeds.rs`: `a_feed_continues_only_from_a_transaction_that_the_log_has` and `a_quiet_zone_ends_the_feed_of_a_reader_that_has_more_than_its_writer`.
- In the gateway's unit tests: `a_thread_shares_a_feed_only_if_it_has_the_same_transaction_at_its_position` and `a_wider_mirror_of_another_history_does_not_take_over`.

The tester's case holds on real processes, also with three threads, with a zone that stays quiet, and for a client that was connected throughout.
In 500 simulated runs with ordinary faults, no feed was ended as diverged.
`a_batch_is_handed_on_from_exactly_the_next_position` and `a_shared_feed_has_the_union_of_its_threads_filters_for_as_long_as_they_read_it` now expect the stamp as well as the position.

## Cost

The messages between servers have a new way to start a feed and a new way to end one. A deposed writer may make one empty transaction, which never commits.

## Review

An independent tester reopened over 8,000 feeds under faults, in upgraded, restored and quiet worlds, and saw no false alarm. A real loss was detected, and forged positions reset nobody else. The changed tests were judged as strict or stricter.
