# backup-241: After a zone has lost transactions, its queues in the running world stall or drop what is sent

**Status:** open

## How it showed

A zone was taken back, as `stop-waiting --accept-data-loss` or an old copy of its only disk may do. Nothing more reached it from a zone whose envelopes it had forgotten taking.
What it sent to a zone under the numbers that it had used before was dropped, rows included.

## Cause

Each end of a queue counts by itself, and a sender forgets what was acknowledged. The receiver waits for a number that no longer exists, or takes a new envelope for a repeat.

## Fix

None has been tried. Only a restore mends such a world, and the runbook now says to make one. Renumbering a running queue would need a new record in the log, because gateways and backups follow the same numbers.
No promise covers the time after two of a shard's three disks are lost.

## Test

`a_running_world_delivers_messages_to_a_zone_that_has_gone_back` and `a_running_world_keeps_a_row_that_leaves_a_zone_which_has_gone_back`, in `crates/shard/tests/shard/mending.rs`, are expected to fail.

## Cost

None.
