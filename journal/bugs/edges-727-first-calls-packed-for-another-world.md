# edges-727: An edge that reached two worlds packed a JSON client's calls for one, and ran them in the other

**Status:** fixed

## How it showed

An independent tester of the client libraries found it on real processes. One edge had gateways of two worlds whose parameters had other ids. Of 20 new JSON clients that called without waiting for the `Welcome`, 5 to 8 paid 50 gold and 1 gem in place of 1 gold and 50 gems (P9).

The tester also found by reading that a binary client could be moved to the other world, whose gateway then took the client's next `Ping` as proof that it knew that world's ids.

## Cause

Until the `Welcome`, an edge packs JSON arguments by the newest game among its gateways. It did not know the gateways' histories, so it could attach the client to a gateway of any of them. It noticed a move to another world only at that gateway's `Welcome`, after it had sent the client's requests there.

## Fix

Each gateway tells its edges its history before it takes clients. A client belongs to one history: that of its `Welcome`, or for a JSON client before then, that of the game by which its arguments are packed. The edge prefers gateways of that history, and closes the connection as `Unavailable` rather than attach it to any other.
It also closes a JSON client that sends something before its `Welcome` if the edge has meanwhile begun to pack by another world's game.

## Test

The four tests in `crates/edge/src/edge/tests/worlds.rs`. Each failed before the fix.
`edges_are_told_the_history_that_a_staging_copy_welcomes_clients_to` (gateway) guards against a mistake in the first version of the fix, which told edges the original's history. No client of a copy could then have been moved.

## Cost

Gateways send edges one more record when a channel opens. An edge that reaches two worlds brings all its new JSON clients to the one whose game has the higher version.
