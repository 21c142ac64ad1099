# studio-1: With `onAdmit`, a world in which no shard has a writer raises no critical alert

**Status:** fixed

## How it showed

An independent tester who worked as a studio would (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

- **Class:** PROMISE. **Takes:** two nodes of three down. **Script:** `1_stopped_world_raises_no_critical_alert.py`, which needs two minutes.
- **Promise:** "`zonedb_stalled_shards` is above 0: A shard is not committing" and "`zonedb_gateway_stalled_connections` is above 0: Clients are waiting for a shard that has no majority" (`docs/operating/monitor.md`). "A `critical` alert means that players are affected" (`monitoring/alerts.yml`).
- **Seen:** After 110 s without any writer, while a player kept trying to connect, both metrics were 0 and the edge had two usable gateways. Only the warning `ZonedbServerDown` fired, whose text is "One more failure may stop a zone". 3 of 3 runs. In the control, a game without hooks, `ZonedbClientsStalled` fired after a minute in 2 of 2. The script has no backup, and leaves its alerts out. With one, `ZonedbBackupBehind` should fire after 150 s, and point at the agent.
- **Cause:** No metric says that a shard has no writer. `Replica::stall` in `crates/node/src/replica/progress.rs` gives nothing for a replica that only lacks a majority. So the alerts rely on clients that stay stalled for a minute, and a game with hooks disconnects them after 10 s.
- **Elsewhere (from reading):** A world without connected players, or one that is used only over HTTP.
- **Direction:** Let nodes export how long each of their shards has had no writer, and make that a critical alert.

## Fix

`zonedb status --check` is now a list of named checks, in `crates/operator/src/troubles.rs`. The nodes that hold the directory run that very list against the whole cluster, and export each result. One rule warns of any check that keeps failing, so a new check needs no new rule. A shard without a writer is critical, and so is a cluster that no node checks.

A metric from each node's own view was the other choice. It would have been a second judgement, which could disagree with the command again.

## Test

`every_check_of_the_status_is_exported_and_fails_when_that_does` in `crates/zonedb/tests/cluster/monitoring.rs`, and `monitoring/alerts.test.yml`. The tester's script holds.

## Cost

While their metrics are read, three nodes each ask every node for its status every 5 s.
