# hooks-1: A late arrival brings back a player who has gone

**Status:** fixed

## How it showed

A player's arrival waited in the socket of a paused node. The player was served elsewhere, left and was deleted. The node then ran `onConnect`, and the player stayed online for as long as its gateway ran.

## Cause

A closed lease was remembered for one second, but a message may be late without limit.

## Fix

Every attempt at an arrival carries an expiry, by the steady clock of the node that it is sent to. The gateway works it out from the last reading that the node gave it, so that it falls before the earliest moment at which the gateway could close the lease. The node declines an expired arrival, and says what its clock reads. Closing such a lease afterwards was rejected, because `onConnect` would still have made the player again.

## Test

- `an_arrival_that_has_waited_for_a_paused_node_until_it_expired_opens_no_lease` (node)
- `every_attempt_at_an_arrival_expires_before_its_lease_is_closed` (gateway)
- `it_finds_a_late_arrival_that_keeps_a_player_online` (simulator)

## Cost

Messages between servers have changed. An arrival at a node that has yet to answer the gateway takes one more round trip.

## Review

An independent review reran the case that first showed the bug on real processes, and it held. It tried no new variant.
