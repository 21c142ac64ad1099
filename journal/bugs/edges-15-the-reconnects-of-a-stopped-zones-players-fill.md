# edges-15: The reconnects of a stopped zone's players fill a gateway, which then turns away the players of every zone

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

In a game with hooks, one zone is stopped and its players connect 200,000 times, which 2,000 clients that retry every 2 s do in under four minutes. In two runs, 9 and 28 of 40 players of a healthy zone were then turned away with `Overloaded`. An edge's moves meet the same refusal (reasoned).
It breaks L3.
`Presences` (`gateway/src/presences.rs`) keeps a departure for every connection, not for every session, in one queue for all shards, and `Gateway::on_connect` refuses everybody once that has 200,000.
Keep only a session's latest news, and refuse only the players for whose rows news is owed.

Since the fix of access-10, a gateway keeps one departure for each session, so reconnects within a session no longer show this. The test now uses a new session each time, as a page that is reloaded does.

## Fix

No fix has been tried yet.

## Test

[`edges/stopped_zone_shuts_gateway.py`](../../known-bugs/edges/stopped_zone_shuts_gateway.py), which is expected to fail.
