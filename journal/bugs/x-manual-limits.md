# x-manual-limits: The engine falls short of five guarantees as they are worded

**Status:** partly fixed

## How it showed

An independent reader (a model) found [documents that disagreed](../disagreeing-documents.md) on C5, C11 and L4. Independent testers of the newest fixes (models) found the exceptions to S1 and S6.

## Cause

- C5: a row keeps only a session's last 1,024 answers, which bounds its memory. The protocol allows no more under way.
- C11: others' rows can make a follow-up wait at a limit, and one that `--break-handlers` removes becomes a dead letter.
- L4, which is fixed: an edge asked its clients to move once each of its gateways had heard five answers in a row from nodes that knew no leader. With more nodes than that, such a gateway could still be usable.
  A gateway now asks every node first, and calls itself stranded only if none that answers knows a leader. No gateway is then usable, so L4 does not apply. That takes 100 ms longer for each node that answers.
  The test is `a_gateway_is_stranded_only_if_every_node_that_it_reaches_is` in `crates/gateway/src/cluster.rs`.
- S1, which is fixed: beside nodes of release 0.3, a frame could stop short of transactions that changed none of its results. Those nodes can no longer join a cluster.
- S6: an unchanged query's result that waits for a migration can be dropped, and then misses its events.
  A connection has one frontier (R2), and no result is true there while its scope has a row that lacks a migration (R1, M2). If that migration has failed, only a publish ends the wait.
  So either that result goes, or all the connection's queries freeze, which was [cuts-5](cuts-5-one-failed-row-loses-a-bystanders-events.md). To leave the row out would be a wrong answer. The client is told of the drop, and neither checker accepts it.

## How it ended

In each case the client is told, or an operator has ordered it, so the guarantees now say what is kept.

| Guarantee | What it says now |
|---|---|
| C5 | A row keeps a session's last 1,024 answers. An older call is answered *unknown*, and still does not run twice |
| C11 | Only `--break-handlers` keeps a follow-up from running, and it leaves a dead letter |
| L4 | The same as before, since the engine was fixed |
| S1 | The same as before. Only nodes of release 0.3 broke it, and they can no longer run beside this one. |
| S6 | A result that waits for a migration can be dropped, and its client is told |

## Events go on

A dropped result also missed its events, although those need no migrated row. Its query now stays live as a *listener*, whose sections keep only their events, and a second query with the same id waits for the snapshot.
The snapshot's frame walks the listener for the last time, so nothing falls between the two. The seal marks a listener, so it outlasts a move or a reconnect.

| Option | What decided |
|---|---|
| Keep the result, without the unmigrated row | That is a wrong answer (R1) |
| Send the missed events with the snapshot | A failed migration can outlast the retention, and the events would be behind the client's frontier (S1) |
| Plan the query again with only its events | Its bindings and its seal would have to be converted, and a nearest K decides which events are sent |
| Walk the same plan, and drop the ops of rows | Chosen. It wastes that work, but only while a migration holds a result up |

Released clients take a section without a result for a violation, so a client asks for this with a feature bit, as the three libraries do. An edge of release 0.5 would leave the listener out of its token, so it needs cluster version 4.
An unmigrated row takes no place in a nearest K, so a listener may get events from a little further away, within its radius.

**What is left.** The changes of the result's rows are still replaced by the snapshot. Its events are missed too if the row that lacks the migration aims the query with `q.row()`, if the stream is reset, or if the client comes back from saved results. A redefined query is [sluice-1](sluice-1-redefined-result-misses-its-events.md).
The checkers and the simulator do not cover these frames, as they covered no such drop before.

## Test

`a_result_that_waits_for_a_migration_misses_no_event_and_shows_no_row` and the two after it in the gateway's `migrations`, the scenes of `crates/client/tests/vectors/listening.rs` for all three clients,
and `no_event_is_missed_while_a_result_waits_for_a_migration_and_its_gateway_is_killed` on real processes. `only_a_client_that_asks_gets_events_without_a_result` shows the loss without the bit.

`a_frame_ends_at_one_time_although_a_feed_filter_hides_some_changes` shows S1.
`a_result_that_meets_a_failed_row_misses_no_change_itself` in the gateway's tests, and `a_follow_up_runs_although_a_publish_has_removed_it` in the shard's, are expected to fail. They show the exceptions of S6 and C11.
