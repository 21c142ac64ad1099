# tools-5: After "Move nodes", the backup stops until somebody restarts the agent

**Status:** fixed

## How it showed

An independent tester of the operator's tools (a model) moved all nodes to addresses that the agent's `--join` listed. No moment came in 75 s.

## Cause

The agent asked only the nodes on its own map, also for a newer map.

## Fix

The process already follows the cluster through its seeds. An agent that misses a writer is now given that map, which also covers nodes that were replaced while it was cut off. The runbook now says to restart an agent that knows none of the new addresses.

## Test

`backup::mishaps::an_agent_finds_its_world_at_a_seed_after_every_node_has_moved`.

## Cost

None.
