# season-8: After a restart of every node, confirmed calls were in no log of the backup

**Status:** fixed

**Class:** lost data

## How it showed

An independent tester of a world's whole life (a model) found it on real processes. All servers were stopped and started in order, and players called before the agent was back. The feed failed at a gap, and with the error's `--since` it had 20 of 30 calls. It was known as k-feed-gap, with an agent that is away for a minute.

## Cause

A new timeline began each shard's log at its first snapshot. Nodes also trimmed their logs after the retention, whatever the backup had.

## Fix

A new timeline takes up each log where the earlier timelines end, and nodes keep their logs for an absent agent within a bound. [The design](../keeping-logs-for-the-backup.md) has the rules and the options that lost.

## Cost

While the backup is behind, a node holds up to 512 MiB more in memory and on its disk, and reads that at a start. A new timeline's first moment waits for the backlog. There is one new message, which takes cluster version 4.
The moments of an absence still cannot be restored, and `log --from` still stops at a gap beyond the bound.

## Test

`crates/backup/tests/moments/history.rs` restarts a world at every step of an agent's start, and has a trimmed log and a copy that lacks the stored one. `crates/node/tests/node/backups.rs` has the absence, a restart of five nodes, and each bound. `the_guides_warehouse_equals_the_world_after_publishes_restarts_and_kills` does both on real processes.
The test of a new timeline, both tests of the nodes and the warehouse's were seen to fail without the fix. The simulator now reads the whole history of each seed with a backup, and 18 of 150 fail without the fix. Its worlds with short retentions have little room to spare, so that it still reaches a trimmed log.

`a_frozen_store_delays_no_call_and_an_outage_is_reported_as_a_gap` expected the agent to start over after 15 s away, which is this bug. It now expects a whole history. `small_disks_give_up_an_absent_agents_logs_before_they_fill_and_the_gap_is_reported` has the start over, beyond the bound.

In one run of a debug build, three nodes logged about 2.5 MB a second while the agent was away for three minutes, with a restart of all in the middle. Each had about 520 MB resident at the end, the start took 3 s, the slowest call 70 ms, and the agent caught up in 7 s with all 850 calls.

The finder's script failed on `5362233a`, and now holds: the feed has 30 of 30 calls.
