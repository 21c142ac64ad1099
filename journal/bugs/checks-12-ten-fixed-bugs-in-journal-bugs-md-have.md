# checks-12: Ten fixed bugs in `journal/bugs.md` have no test of their own

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

These are by line of that file. The last column of each says "None", or names only a benchmark or a script.
| Line | The bug |
|--:|---|
| 15 | A gateway sent every call behind a declined one again at each retry. |
| 24 | Idle gateways all pinged the same node. |
| 28 | A seal's digest of its queries was not keyed, so a client could crash a gateway. |
| 29 | A frame that needed several far zones could lose one mirror while it waited for the next, for ever. |
| 32 | An overloaded gateway took late pongs for being cut off, and reconnects kept it overloaded. |
| 33 | Each stream scanned every change of its zones, so a gateway never caught up in a crowd. |
| 54 | While a node was silent, each late call got one more pause at every upkeep. |
| 55 | A waiting stream's mirrors were dropped and fetched again, and a node fed only its lowest shards. |
| 59 | A failed gateway's clients stayed where they landed, and every gateway asked the same nodes for pictures. |
| 85 | A client that was catching up waited for the sweep each time that its socket drained. |
Lines 28 and 29 matter most, since one is a crash that any client could cause and the other is a hang. Four more are nearly as bare. Line 26 has only `one_zone.toml`, and line 86 names a test that no longer exists under that name.
Lines 222 and 248 rest on the simulator's check of C8 alone, and checks-4 is a remnant of the bug of line 248. There is no reproduction for this entry.

## Fix

No fix has been tried yet.

## Test

None yet.
