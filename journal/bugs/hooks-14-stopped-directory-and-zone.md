# hooks-14 = checks-2: A stopped directory cuts players off from healthy zones after 10 s

**Status:** open

## How it showed

In a game with hooks, the directory and a player's own zone were stopped. After 10 s the player was sent away, although it used only a healthy zone.

## Cause

The gateway cannot tell this from a partition in which the directory and that zone run on without it. There the other side takes the gateway for dead, and runs `onDisconnect`.

## Fix

None has been made. For the gateway to go on serving, the other side would have to wait for it without limit. But that side cannot tell the partition from the loss of a machine with a gateway and a node, whose players must go offline. So when the gateway hears no replica of the directory, one of L3, the absence before `onDisconnect`, and the hook's running at all must give.

That covers the script, in which the gateway hears one node of three. Two narrower cases are left to try:

- A gateway that hears a majority of the directory's replicas could be kept by their promise not to declare it dead.
- A gateway that hears a majority of *all* nodes could go on, if the directory gave up no gateway while it heard no such majority itself. The loss of one machine would then delay no hook.
  It is safe only if every node tells the directory which gateways it hears, and if the directory changes the set of nodes only with that majority's knowledge. Neither has been built.

## Test

- `a_gateway_that_hears_only_some_node_keeps_its_players_for_ten_seconds_after_the_directory_heard_it` (gateway) shows the present behaviour

[`hooks/stopped_directory_drops_players.py`](../../known-bugs/hooks/stopped_directory_drops_players.py) shows what is still open, and is expected to fail.

## Cost

None.

## Review

An independent review agrees with the argument for the script's cluster, and found the second case above, which the argument does not cover. It built neither.
