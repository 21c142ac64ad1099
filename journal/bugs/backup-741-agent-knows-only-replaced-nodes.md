# backup-741: A standby agent never took over once the nodes that it first met had been replaced

**Status:** fixed

## How it showed

An independent tester of the operator's tools found it on real processes. Three nodes were added, and the first three were drained and stopped. When the active agent died, the standby looked for the old addresses for ever, and the backup stopped (B3).
An active agent that had to start over did the same.

## Cause

Each start of an agent asked for the map through connections that had learned nothing since the last start.

## Fix

The process asks for the map every second, whether it is working or standing by, and logs the nodes' addresses when they change.

## Test

`an_agent_starts_over_after_every_node_that_it_first_met_has_been_replaced`, in `crates/zonedb/tests/cluster/backup/operating.rs`.

## Cost

Each agent pings up to six nodes a second.

## Review

An independent tester ran the script that first showed this bug against the fix, on real processes, and the fix held.
