# checks-11: A dead gateway's players go offline later than they once did

**Status:** open

## How it showed

Two bounds in the tests of leases were raised, from 12 s to 17 s and from 16 s to 19 s. The documents went from about 15 s to 18 s, or 25 s if a node is silent too.

## Cause

Nodes wait for a silent gateway for `GATEWAY_TIMEOUT`, so that `onDisconnect` never runs while that gateway may still serve the player.

## Fix

None is known. Cutting that wait alone would let `onDisconnect` run early, which is worse. The raised tests also have lower bounds, which guard the wait.

## Test

`the_players_of_a_dead_gateway_go_offline_within_twelve_seconds`, which is expected to fail.

## Cost

`onDisconnect` runs about 3 s later for the players of a gateway that has died.
