# checks-5: L4 gained exceptions for games with hooks, and without them one seed in six of `--focus kicks` fails

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

As first written, L4 kept a client's connection as long as any gateway was usable. Since `959b7e7`, `197fa70`, `f854711` and `9ac1028`, a gateway counts only if it can also reach the player's own shard, whenever the game has `onAdmit` or the gateway is not known to every node.
With the first form put back, 25 of the first 150 seeds of `--focus kicks` fail (4, 6, 8, 42, 45 and others), and 13 of the first 650 of `--focus moves` (100, 328, 359, 409 and others). So a gateway's failure disconnects such a player if its zone has no writer just then.
The documents admit this. The check excuses more than they do: `reaches_shard_of` in `crates/sim/src/continuity.rs` asks that all the replicas of the shard and of the home have been untroubled for 3 s, and is always false in `--focus sessions`. Asking only for a majority found nothing more in 300 seeds.
For `onAdmit`, the root is that a move between gateways runs the admission again. An edge could carry the stamp of the admission with the session, as it carries its positions.

## Fix

No fix has been tried yet.

## Test

None yet.
