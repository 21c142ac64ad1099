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

The finder's script failed on `5362233a`, and now holds: the feed has 30 of 30 calls.
