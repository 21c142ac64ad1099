# checks-3: An edge sends a new client away beside a usable gateway, because it never asks again one that has turned that client away

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

In seed 8037107 of `--focus moves`, the three threads of one gateway turn a new client away because they lack the newest game, which they get about 0.1 s later. The client then waits 1.5 s at a gateway that cannot confirm it.
The edge then closes the connection, although the first gateway has been usable for over a second. That breaks L4 as its table and its check state it. The last words on L4 in `docs/guarantees.md`, "or if it has not been welcomed yet", excuse it, and the check does not.
The cause is the condition `session.is_welcomed()` in `pick_again` (`crates/edge/src/edge/moves.rs`). Without that condition the seed passes, though no other seeds were run with that change.
Let a client that has not been welcomed go back to a gateway that welcomes at once, and take those words out of the document.

## Fix

No fix has been tried yet.

## Test

[`checks/new_client_is_never_tried_again.sh`](../../known-bugs/checks/new_client_is_never_tried_again.sh), which is expected to fail.
