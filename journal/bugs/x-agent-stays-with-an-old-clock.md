# x-agent-stays-with-an-old-clock: The backup stands still while its agent reaches a node that has an earlier logical clock

**Status:** fixed

## How it showed

A developer (a model) found it by reading, and another showed it on the agent's core. Most nodes restart and [begin a new timeline](../roll-call.md#a-majority-of-each-shard) without one, which runs on, cut off from them.
An agent that reaches both sides stores nothing until that node hears the others or stops. The status shows the backup as behind. It has not been shown on real processes.

## Cause

The agent ends its timeline only after a survey in which no node names that timeline. The rule keeps it from following a copy of the world that answers at one of the world's addresses.

## Fix

The agent also leaves its timeline once that confirms no shard, and a later one confirms the writers of all. The next agent takes the latest timeline that it meets, which is that one.
A greater id alone proves nothing, since a copy draws one too, so a part of a copy is not followed, nor a whole one while the world still writes any shard.

## Test

`an_agent_follows_the_world_although_it_reaches_a_node_with_the_old_clock`, which was expected to fail until now, and `an_agent_whose_world_has_no_writer_does_not_follow_a_part_of_a_copy`, in `crates/backup/tests/moments/outages.rs`.

## Cost

None. The agent still waits if the new timeline has a stopped shard too.
