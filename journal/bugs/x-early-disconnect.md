# x-early-disconnect: `onDisconnect` may run for a player who is still connected

**Status:** closed: never seen

## How it showed

A reviewer of the repository and its history (a model) listed it. `onDisconnect` can run early, or for a player who is still connected: behind an overloaded edge, on a gateway that was declared dead but still hears one node, or on one that a node has never heard of. These are reasoned, not seen (`journal/seeing-players-off.md`, "What is left").

The promises concerned: `docs/game-api.md`: ten seconds after the last connection.

## How it ended

The list was out of date. It was made from an earlier state of [that journal entry](../seeing-players-off.md), whose later rule closes these cases, and three scenes on real processes did not show them. Nothing was changed.

## Test

None shows it.
