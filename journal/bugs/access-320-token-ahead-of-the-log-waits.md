# access-320: After a world is put back to a copy, a token that is ahead of the log gets no answer at an edge

**Status:** open

## How it showed

A world was put back to an earlier copy of its folder, and a player resumed through an edge before the zone had reached its token's position again. It got no frame, no `Stalled` and no error in 30 s (S7). It got its reset only once other players had taken the zone past that position, which in a quiet zone may never happen.

## Cause

The gateway cannot tell such a token from one that is ahead of a lagging mirror, so it waits. After 10 s it ends the connection as `unavailable`, which a direct client sees. An edge hides that from its client, presumably by attaching it again with the same token.

## Fix

None has been tried. A gateway could ask the shard's writer where its log ends, and reset a token that is beyond that.

## Test

`known-bugs/extra/token_ahead_of_log_waits.py`, which is expected to fail.

## Cost

None.
