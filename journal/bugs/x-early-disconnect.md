# x-early-disconnect: `onDisconnect` may run for a player who is still connected

**Status:** open

## How it showed

A reviewer of the repository and its history (a model) listed it. `onDisconnect` can run early, or for a player who is still connected: behind an overloaded edge, on a gateway that was declared dead but still hears one node, or on one that a node has never heard of. These are reasoned, not seen (`journal/seeing-players-off.md`, "What is left").

The promises concerned: `docs/game-api.md`: ten seconds after the last connection.

## What is left to try

Probably out of date: three scenes did not show it, and the same journal entry says that these cases were closed.

## Test

None shows it.
