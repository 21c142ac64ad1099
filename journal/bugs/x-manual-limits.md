# x-manual-limits: The engine falls short of five guarantees as they are worded

**Status:** closed: the guarantees say it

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

## Test

`a_frame_ends_at_one_time_although_a_feed_filter_hides_some_changes` shows S1.
`a_result_that_meets_a_failed_row_misses_no_change_itself` in the gateway's tests, and `a_follow_up_runs_although_a_publish_has_removed_it` in the shard's, are expected to fail. They show the exceptions of S6 and C11.
