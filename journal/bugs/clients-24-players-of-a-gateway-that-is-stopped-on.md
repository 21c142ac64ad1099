# clients-24: Players of a gateway that is stopped on purpose see a reconnect

**Status:** fixed

## How it showed

With three gateways at their default settings and no edges, 12 to 15 of 30 players saw `connecting`, `resuming` and `live`. Through edges none did. `docs/game-api.md` promises a move "with no change of `db.state`".

## Cause

The gateway that a moving client dials may answer `Redirect`, before or after its `Welcome`, and that ended the move and reported a disconnection.

## Fix

In all three clients a `Redirect` is part of a move that is under way, or that began or was last redirected within 15 s. The gateways take some seconds to share out the stopped one's region.

## Test

The scene "a redirect is part of a move that is under way, or was within 15 s" in `clients/vectors.json`, which all three clients run.

## Cost

None.
