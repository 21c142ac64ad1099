# checks-7: The check of L4 takes a shard for reachable while its writer is a twin that no gateway can reach

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

In seeds 1609 and 8150097 of `--focus kicks`, a node is replaced, and its old process wakes and remains the writer of the player's shard. The simulator lets no gateway reach a twin, so every request for admission is declined as `NotWriter`, and the edge closes the client after 2 s.
The shard still commits its upkeep, and a replacement does not set the node's `troubled_until`, so `reaches_shard_of` in `crates/sim/src/continuity.rs` says that it can be reached. The system does what the documents say.
Both seeds pass if a node that has a twin counts as unreachable. It would be better to let gateways reach a twin, as they would in life, since that case is now never run.

## Fix

No fix has been tried yet.

## Test

[`checks/l4_check_misses_a_twin.sh`](../../known-bugs/checks/l4_check_misses_a_twin.sh), which is expected to fail.
