# backup-2421: Zones read a version of the shared tables that the shared shard has lost

**Status:** fixed

## How it showed

It was found by reading, during the fix of [queries-2346](queries-2346-gateway-joins-two-histories.md), and confirmed on four real nodes. The shared shard lost a version by `zonedb stop-waiting --accept-data-loss`, while a node without a replica of it kept running.
A call then read the lost row, and `zonedb export` showed the earlier one.

## Cause

Nodes keep the shared tables in memory, name a version by its position alone, and take the highest from any other node. So the lost version spreads again, and later changes are applied on top of it.
No promise covers the time after two of a shard's three disks are lost.

## Fix

None was built. Versions would have to be able to go back, in the nodes' copies and in each zone that has logged its use of one.
The runbook says to stop all the remaining nodes and start them again before the override. With that step, the same case reads the row that the shard has.
A zone that has used the lost version then waits for the shared shard to regain that position, like the snapshots of [backup-241](backup-241-running-world-after-lost-transactions.md). That was not run.

## Test

`testing/known-bugs/backup/node_keeps_lost_shared_tables.py` is expected to fail. With `--control` it follows the runbook, and holds.

## How it ended

The sections above describe release 23e19fe7. The override is gone, so no command makes a running world lose transactions, and a world that has lost disks goes on only by a restore, under a new id ([salvage](../salvage.md)).
New nodes have no copy of the lost version, and the restore takes each zone back to the version that the shared shard has.
The test is `a_world_that_has_lost_a_version_of_its_shared_tables_is_restored_without_it`, in `crates/zonedb/tests/cluster/backup/from_folders.rs`.
