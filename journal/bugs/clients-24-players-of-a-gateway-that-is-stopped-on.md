# clients-24: Players of a gateway that is stopped on purpose see a reconnect

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

With three gateways at their default settings and no edges, 12 to 15 of 30 players saw `connecting`, `resuming` and `live`. Through edges none did. `docs/game-api.md` promises a move "with no change of `db.state`".
From reading, the gateway that a moving client dials answers `Redirect`, and `closeAll` (`core.ts`, and the other cores alike) then ends the move and reports a disconnection. Let a move go on through a redirect.

## Fix

No fix has been tried yet.

## Test

[`clients/stopping_gateway_is_seen.mjs`](../../known-bugs/clients/stopping_gateway_is_seen.mjs), which is expected to fail.
