# edges-1: One client that resumes from an old token in a zone of NPCs stalls every gateway in turn, and on a busy machine the edge closes everybody

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

A player watches 3 m of a zone in which 8,000 rows move at 10 Hz, is away for 68 s, and resumes. Its gateway then falls silent, so the edge moves the player to the other gateway, which does the same. Each run had 30 to 60 failovers, and a gateway grew to 3.3 GB. On a busy machine the stalls lasted about 2 s, and all 8 honest players, who stood in another zone, were closed with "this edge can reach no gateway" (three runs). On a quieter one they kept their connections and waited up to 0.6 s (two runs). A token of 50 s, which is within the retention, closed them in two runs of three. No malice is needed, and whoever keeps a token can repeat it each time that the mirror has lapsed (reasoned).
It breaks L2 and L4.
`Picture::develop` (`gateway/src/mirror/picture.rs`) undoes and applies a picture's whole past in one call, here about five million transactions, and no account is charged for it. For an expired token `Supply::want_past` has that done once for each replica before the reset. The edge calls a gateway silent after 300 ms, and takes the client that caused the stall along to the next (`Edge::restart_channels`).
Develop a picture in slices, as frames are made, and let a node say that a position is too old without sending its past. Confirm an edge's packets from somewhere that a long turn cannot hold up.

## Fix

No fix has been tried yet.

## Test

[`edges/old_token_stalls_gateways.py`](../../known-bugs/edges/old_token_stalls_gateways.py), which is expected to fail.
