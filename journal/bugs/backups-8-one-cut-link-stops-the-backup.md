# backups-8: One cut link stops the whole backup, and the standby does not take over

**Status:** fixed

## How it showed

An independent tester of backups (a model) cut the link between the active agent and one node. No moment came in 40 s, and the standby did not take over.

## Cause

A moment needs the answer of every shard's writer, and the agent had only its direct links. It went on storing segments without moments, so the standby waited.

## Fix

While it misses a writer, the agent uses the servers' detours. A relay cannot prove that a message is an operator's, so a node takes only pings, requests for the map and the agent's reads that way. Handing over to the standby was rejected, since it does nothing for a lone agent or an export.

## Test

`backup::mishaps::a_backup_goes_on_while_the_agents_link_to_a_writer_is_cut`, and `a_relay_brings_an_operators_reads_and_none_of_its_other_orders` in `crates/health`.

## Cost

The agent pings every node 20 times a second while it misses a writer or uses a detour. Nodes of release 0.3 relay nothing for it.
