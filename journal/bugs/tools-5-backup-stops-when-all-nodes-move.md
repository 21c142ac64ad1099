# tools-5: After "Move nodes", the backup stops until somebody restarts the agent

**Status:** open

## How it showed

An independent tester of the operator's tools (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

- **Class:** HANG. **Takes:** plain use: the runbook, with all nodes at new addresses.
- **Promise:** OP17, BK4, BK5. The runbook says to restart the gateways, and not the agent.
- **Seen:** No moment comes in 75 s, although the agent's `--join` lists the new addresses. `status --check` passes, and says that no backup has reported.
- **Cause:** `Driver` (crates/zonedb/src/backup/driver.rs) and `Agent::begin_survey` ask only the nodes of the agent's own map, and never a seed.
- **Siblings:** An agent that is cut off while the last nodes that it knows are drained. In one run under load, with stale seeds, an agent lost a world whose nodes moved seconds apart.
- **Direction:** End an agent that has heard no node for some seconds, and look for the cluster again.

## Test

`testing/known-bugs/tools/5_backup_stops_when_all_nodes_move.py` is expected to fail.
