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
- S1: until an upgrade from release 0.3 is finalized, a frame may stop short of transactions that change none of its results.
- S6: an unchanged query's result that waits for a migration can be dropped, and then misses its events.

## Test

None has a test that is expected to fail.
