# checks-11: A dead gateway's players go offline later than they once did

**Status:** fixed

## How it showed

Two bounds in the tests of leases were raised, from 12 s to 17 s and from 16 s to 19 s. The documents went from about 15 s to 18 s, or 25 s if a node is silent too.

## Cause

Nodes wait for a silent gateway for `GATEWAY_TIMEOUT`, so that `onDisconnect` never runs while that gateway may still serve the player.

## Fix

The bounds are now as narrow as the design allows, and the wait is as release 0.2 documented it. The first bound of 12 s cannot be met without breaking G5.

A node cannot tell a dead gateway from one that is cut off. After its last word to a node, a gateway may serve a player for 3 s, and its edge for 2 s more. The player is then owed its 10 s (G5), which makes 15 s.
To meet 12 s, gateway and edge together would have to give a player up after about 1 s of silence. A change of writer can take that long, and L4 gives an edge 1.2 s to find another gateway.

Measured from the gateway's last report, a player who had left goes offline after 15 to 16 s, because a writer looks at leases once a second. One who was connected goes offline after 17.5 to 18.5 s.
Its lease is timed from the first look after 1.5 s of silence, and lingers for a second in case news of it is late. The two raised bounds have come down from 17 s to 16 s and from 19 s to 17 s, and a new test holds both cases to these figures.

**A failed attempt.** The nodes' wait was cut from 15 s to 10 s. The test of 12 s then passed, but a player can then be seen off after only about 7 s away. Five of the node's tests of leases failed, among them
`a_report_that_has_grown_old_does_not_prove_that_a_player_is_still_away`, in which a player who had come back was seen off. That is worse than a late hook, so the change was undone.

370 seeds of the simulator, 120 of them with `--focus leases`, passed with that cut. So only the node's tests guard the last 5 s of the wait.

## Test

`the_wait_for_a_dead_gateway_is_no_shorter_and_no_longer_than_its_players_need`, in `crates/node/tests/node/leases.rs`. It replaces a test of the 12 s that was expected to fail, and that could have passed only by seeing players off early.

Each of its three bounds was seen to fail. With the nodes' wait 5 s shorter, a player was seen off before 15 s. With it 1 s longer, the closed lease ended too late. With the shard's wait 1 s longer, the open lease did.

## Cost

The price of the wait remains: `onDisconnect` runs about 3 s later for the players of a gateway that has died than it did before nodes waited. Release 0.2 had the same wait.

## Review

An independent review agreed with the removal of the expected failure. No promise of release 0.2 says 12 s, and meeting that bound would break G5. Both remaining bounds are tighter than they were.
