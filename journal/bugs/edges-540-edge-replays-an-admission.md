# edges-540: An edge that has been taken over can bring a kicked and banned player back with an old record of its admission

**Status:** fixed

## How it showed

A gateway was shown a player's record 20 s after that player's kick. The player's shard took over 50 ms to answer, so the gateway welcomed the player, and would have run its calls to other rows. It breaks A2 and A3.

## Cause

The fix of checks-5 gave the record no end, and a gateway forgot a kick after 15 s.

## Fix

A record has the time at which it was made, and is good for 60 s. A gateway renews it every 10 s while the connection lasts, and remembers a kick for 95 s, which allows for clocks that differ by 20 s.
A connection that was let in by a record gets no new one until `onAdmit` has accepted it or it has lasted for 10 s. So an edge cannot renew a record by connecting again and again.

A gateway that starts after a kick is never sent that kick. For a minute at most after the kick, such a gateway still goes by the record until the shard answers, and for longer only while that shard stays silent for 10 s at a time.

## Test

`an_edge_cannot_bring_a_kicked_player_back_with_an_old_admission` and `an_admission_is_renewed_while_its_connection_lasts_but_not_by_showing_it` in `crates/gateway/tests/gateway/presence.rs`.

## Cost

In a game with `onAdmit`, each connection costs one short record between gateway and edge every 10 s. A gateway whose clock is a minute off needs the player's shard for a move, and the simulator excuses that in runs with wrong clocks. Its edge would have closed the client for that clock in any case.
