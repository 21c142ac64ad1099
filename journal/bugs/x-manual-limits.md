# x-manual-limits: The engine falls short of five guarantees as they are worded

**Status:** open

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

## Test

In the gateway's tests, `a_frame_ends_at_one_time_although_a_feed_filter_hides_some_changes` shows S1, and `a_result_that_meets_a_failed_row_misses_no_change_itself` (S6) is expected to fail.
For C11, `a_follow_up_runs_although_a_publish_has_removed_it` in `crates/shard/tests/shard/shortfalls.rs` is expected to fail. The removed code cannot run, since it was written for the earlier game's tables.
To wait for its return would break C11's other half, that an exchange ends once its zones are running. The wait at a limit is [logic-204](logic-204-stuffed-table-fails-a-reply.md).
