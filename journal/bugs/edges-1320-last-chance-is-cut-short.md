# edges-1320: An edge took a player from a working gateway back to the one that had kept it waiting

**Status:** fixed

## How it showed

The simulator found it, in one of 38,000 new seeds (`--seed 2032759 --focus leases`), in a game with `onAdmit`. A player's edge lost its link to one gateway and moved the player to the other, whose links to the nodes were slow.
After 1.3 s without a `Welcome`, the edge gave the player its last chance at the first gateway, whose link was back. The player's zone was just changing its writer, so that gateway had the verdict after 220 ms.
But after 200 ms the edge had moved the player back to the slow gateway, and it closed the connection when its hold had run out (L4).

## Cause

In the last 400 ms of its hold, an edge tries a gateway every 200 ms. It left out those that it had asked within the last second, but counted that second from when it had attached the client.
So a gateway that had kept the player waiting for over a second counted as untried as soon as it had been left. Each move also starts the wait afresh.

## Fix

The edge does not go back to the gateway that has just kept the player waiting, or to another thread of that process. The exception is a gateway that had announced that it may delay a `Welcome`, and has since taken that back.

With three or more gateways, it still moves on to an untried one after 200 ms, and cannot tell whether that one is better. So it leaves the route to the second open. If that gateway's `Welcome` comes first, it holds the player as after any welcome, and the edge resumes there with its whole time ahead.

## Test

`a_player_s_last_chance_is_not_cut_short_for_the_gateway_that_has_kept_it_waiting` (edge), which failed before the fix. `a_player_goes_back_to_a_gateway_that_has_kept_it_waiting_if_that_one_has_since_become_known_to_the_nodes` guards the exception.
`of_two_last_chances_the_gateway_that_answers_first_gets_the_player` has three gateways.

## Cost

If the first gateway was slow only because the player's zone had stopped, the zone comes back in the last 400 ms, and the second gateway cannot reach it, the player is now disconnected. The move back could have saved it.

## Review

An independent tester ran 31 faults of gateways and nodes in a game with `onAdmit`, and saw no disconnection in about 52,000 calls. It did not confirm that a last chance was taken.
