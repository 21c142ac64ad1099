# hooks-14 = checks-2: A stopped directory cuts players off from healthy zones after 10 s

**Status:** a stated limit

## How it showed

In a game with hooks, the directory and a player's own zone were stopped. After 10 s the player was sent away, although it used only a healthy zone.

## Cause

The gateway cannot tell this from a partition in which the directory and that zone run on without it. There the other side takes the gateway for dead, and runs `onDisconnect`.

## Fix

None has been kept, and the behaviour is unchanged. It is now [a limit of L3](../../docs/operating/waits.md#when-a-connection-needs-its-players-zone). For the gateway to go on serving, the other side would have to wait for it without limit. But that side cannot tell the partition from the loss of a machine with a gateway and a node, whose players must go offline. So when the gateway hears no replica of the directory, one of L3, the absence before `onDisconnect`, and the hook's running at all must give.

That covers the script, in which the gateway hears one node of three. It does not cover a larger cluster that has lost two machines.

**A failed attempt.** A gateway went on serving while a majority of all nodes answered it, and the directory counted no gateway as silent while it heard no such majority itself. This was built and tried on the cores, with five nodes:

| Case | Result |
|---|---|
| Two nodes die, and with them the directory and the player's zone | The player stays connected, as L3 asks |
| Three nodes and a gateway die, and the directory survives | The gateway was still on the map an hour later. Every node waits for it, so no `onDisconnect` would run anywhere, even in healthy zones. Without the change it is taken off after 17 s |
| Three nodes and a gateway are cut off, and one new node joins the directory's side | The gateway was taken off the map 17 s later, while three nodes were still a majority on its own map. So `onDisconnect` would run for connected players |

The last is worse than this bug, so the change was undone. Curing it needs changes to the set of nodes that a majority of all nodes has agreed to, and a cluster that has lost most of its nodes could then not be given new ones.
A limit on the gateway's time would bound the second case, but would only move this bug from 10 s to that limit. A game with `onAdmit` would gain nothing either way, because of A3 ([hooks-7](hooks-7-kick-never-arrives.md)).

One narrow case has not been tried. A gateway that hears a majority of the directory's replicas, which have no writer, could be kept by their promise not to declare it dead.

## Test

- `a_gateway_that_hears_only_some_node_keeps_its_players_for_ten_seconds_after_the_directory_heard_it` (gateway) shows the present behaviour
- `a_gateway_without_a_directory_keeps_only_the_players_whose_zones_answer` (gateway) is the first case of the table. It demanded that the player stay, and now demands the stated limit
- `a_player_keeps_its_connection_while_the_directory_and_its_zone_are_stopped` (gateway) is expected to fail

A script showed the same on real processes. It was `testing/known-bugs/hooks/stopped_directory_drops_players.py` at commit `142f0ca9`.

## Cost

None.

## Review

An independent review agrees with the argument for the script's cluster, and proposed the majority of all nodes, which was then tried.
