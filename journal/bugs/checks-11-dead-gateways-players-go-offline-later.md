# checks-11: A dead gateway's players go offline later than they once did

**Status:** open

## How it showed

Two bounds in the tests of leases were raised, from 12 s to 17 s and from 16 s to 19 s. The documents went from about 15 s to 18 s, or 25 s if a node is silent too.

## Cause

Nodes wait for a silent gateway for `GATEWAY_TIMEOUT`, so that `onDisconnect` never runs while that gateway may still serve the player.

## Fix

None is known. After its last word to a node, a gateway may serve a player for 3 s, and its edge for 2 s more. The player is then owed its 10 s (G5), which makes 15 s.
To meet 12 s, gateway and edge together would have to give a player up after about 1 s of silence. A change of writer can take that long, and L4 gives an edge 1.2 s to find another gateway.

**A failed attempt.** The nodes' wait was cut from 15 s to 10 s. The test of 12 s then passed, but a player can then be seen off after only about 7 s away. Five of the node's tests of leases failed, among them
`a_report_that_has_grown_old_does_not_prove_that_a_player_is_still_away`, in which a player who had come back was seen off. That is worse than a late hook, so the change was undone.

370 seeds of the simulator, 120 of them with `--focus leases`, passed with that cut. So only the node's tests guard the last 5 s of the wait.

## Test

`the_players_of_a_dead_gateway_go_offline_within_twelve_seconds`, which is expected to fail.

## Cost

`onDisconnect` runs about 3 s later for the players of a gateway that has died.
