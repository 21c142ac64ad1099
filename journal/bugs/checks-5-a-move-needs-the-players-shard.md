# checks-5: In a game with hooks, a gateway's failure disconnects a player whose own zone has no writer

**Status:** open

## How it showed

L4 first promised that a client keeps its connection while any gateway is usable. Held to that, 25 of 150 seeds of `--focus kicks` failed, and 13 of 650 of `--focus moves`. The guarantees name the exceptions.

## Cause

A move between gateways runs `onAdmit` again, and a gateway that is not known to every node has the player's shard confirm each connection.
The simulator's `reaches_shard_of` also excuses more than the guarantees do: it asks for all of a shard's replicas, and not for a majority.

## Fix

None has been tried. An edge could carry the stamp of the admission with the session, as it carries its positions.

## Test

`an_admitted_player_can_be_moved_to_another_gateway_while_its_own_shard_has_no_writer`, which is expected to fail.

## Cost

None.
