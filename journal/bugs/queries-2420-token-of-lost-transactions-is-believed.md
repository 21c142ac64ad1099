# queries-2420: A token of lost transactions is believed if another of its zones has gone on

**Status:** fixed

## How it showed

It was found by reading, during the fix of [queries-2346](queries-2346-gateway-joins-two-histories.md), and a test confirms it. A client resumes without a reset, and keeps a row that its zone has lost.

## Cause

A token has one horizon for all its zones, which is their latest stamp to about a second. A gateway rejects the token if a transaction at its positions is later than that.
If another zone takes the horizon past the new transaction that has the lost one's position, the token passes. The client must get such a token before its gateway learns of the loss, and leave before it gets the void one.
So it leaves within about a second of the zone's return, or its gateway cannot reach the zone. No promise covers the time after two of a shard's three disks are lost.

## Fix

None was built. A token would need a stamp for each zone, which lengthens every frame. A mirror also does not know the stamps of the transactions that its sieve has emptied.
The runbook says to stop gateways that cannot reach the nodes, and to restore the world, which resets every client.

## Test

`a_token_of_lost_transactions_gets_a_reset_although_another_of_its_zones_has_gone_on`, in `crates/gateway/tests/gateway/losses.rs`, is expected to fail.

## How it ended

The sections above describe release 23e19fe7. The override is gone, so no command makes a running world lose transactions, and a world that has lost disks goes on only by a restore, under a new id ([salvage](../salvage.md)).
Every token of the old id then gets a reset. The test is `a_client_that_has_seen_lost_transactions_is_reset_by_the_restored_world`, in `crates/zonedb/tests/cluster/backup/from_folders.rs`.
Beyond the fault model of disks, a token can still be believed as described above.

## Since exact cuts

No frame passes the time of a zone whose log has diverged, so another zone can no longer take the horizon along. `a_token_of_lost_transactions_gets_a_reset_although_another_of_its_zones_has_gone_on` is back, and passes.

The shared shard has no part in a frame's time, so a snapshot of a shared table could still raise the horizon, and zones could raise it past a loss in the shared shard.

## Two horizons

A seal now has one horizon for its zones and one for the shared shard. Release 0.3 refuses a token state with more fields. So the old field has the later horizon, and both go in the part of each query that it does not read.
The tests are `a_token_of_lost_transactions_gets_a_reset_although_the_shared_tables_have_gone_on` and `a_token_of_lost_shared_rows_gets_a_reset_although_its_zones_have_gone_on`.

The seal of a client that watches both a zone and a shared table is about 19 bytes longer for each query, and comes about once a second. A change of a shared table can cause one more.
