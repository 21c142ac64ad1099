# edges-17: Messages that the edge answers itself do not count as signs of life

**Status:** fixed

## How it showed

A JSON client that sent a call with a wrong argument every 2 s was closed as `idle` after 60 s, in every run.
The protocol closes only a client that has sent nothing for 60 s.

## Cause

The gateway judged idleness too, and never hears of a message that the edge refuses or ignores. The edge did not count the messages that its JSON translator answers.

## Fix

Only the edge judges idleness, and it counts every message.

## Test

`a_client_is_not_idle_while_its_driver_answers_it_or_sees_it_at_work` in `crates/edge/src/edge/tests/recovery.rs`, and `a_gateway_leaves_it_to_the_edge_to_say_that_a_client_is_idle` in `crates/gateway/tests/gateway/rebalancing.rs`.

## Cost

None.
