# edges-540: An edge that has been taken over can bring a kicked and banned player back with an old record of its admission

**Status:** fixed

## How it showed

A gateway was shown a player's record 20 s after that player's kick. The player's shard took over 50 ms to answer, so the gateway welcomed the player, and would have run its calls to other rows. It breaks A2 and A3.

## Cause

The fix of checks-5 gave the record no end, and a gateway forgot a kick after 15 s. A gateway also went by a record from before the nodes knew it, although it is never sent the kicks of that time.

## Fix

A record has the time at which it was made, and is good for 60 s. A gateway renews it every 10 s while the connection lasts, and remembers a kick for 95 s, which allows for clocks that differ by 20 s.
A connection that was let in by a record gets no new one until `onAdmit` has accepted it or it has lasted for 10 s. So an edge cannot renew a record by connecting again and again.

A gateway goes by a record only if every node has known it, without a break, since 35 s before the record's time. Of those, 20 s allow for clocks that differ, and 15 s for a record whose gateway was cut off and had not heard of a kick. Otherwise it waits for `onAdmit`.
The first fix lacked this rule, so a gateway that had started after a kick, or that the nodes had given up on, let the player in until the shard answered.

## Test

`an_edge_cannot_bring_a_kicked_player_back_with_an_old_admission` and `an_admission_is_renewed_while_its_connection_lasts_but_not_by_showing_it` in `crates/gateway/tests/gateway/presence.rs`.
In the same file, `a_gateway_does_not_go_by_an_admission_from_before_it_started`, `nor_by_one_that_seems_only_a_little_later` and `nor_by_one_from_before_the_nodes_gave_up_on_it`.

## Cost

In a game with `onAdmit`, each connection costs one short record between gateway and edge every 10 s. A gateway whose clock is a minute off needs the player's shard for a move, and the simulator excuses that in runs with wrong clocks. Its edge would have closed the client for that clock in any case.
For 35 s plus the record's age (usually under 10 s) after a gateway has become known to every node, a move to it needs the player's shard. That was 3 s (checks-5).
