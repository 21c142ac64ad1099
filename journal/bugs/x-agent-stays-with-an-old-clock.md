# x-agent-stays-with-an-old-clock: The backup stands still while its agent reaches a node that has an earlier logical clock

**Status:** open

## How it showed

A developer (a model) found it by reading, and another showed it on the agent's core. Most nodes restart and [begin a new timeline](../roll-call.md#a-majority-of-each-shard) without one, which runs on, cut off from them.
An agent that reaches both sides stores nothing until that node hears the others or stops. The status shows the backup as behind. It has not been shown on real processes.

## Cause

The agent ends its timeline only after a survey in which no node names that timeline. The rule keeps it from following a copy of the world that answers at one of the world's addresses.

## Fix

There is none yet. To stop or reconnect the node that is cut off ends the wait.
A greater id proves nothing, since a copy draws one too. By reasoning, the agent may leave its timeline once that confirms no shard, and a later one confirms the writers of all. The next agent must then choose by the same rule.

## Test

`an_agent_follows_the_world_although_it_reaches_a_node_with_the_old_clock`, in `crates/backup/tests/moments/open_bugs.rs`, is expected to fail.
