# queries-5: One guest stops a gateway for everybody by carrying many small rows over a border

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

A guest owns 60,000 rows, has 32 subscriptions to the first 20 of them, and takes one step into the next zone. A bystander in a third zone then waits 14 to 17 s to see its own write, against a few milliseconds in the control. The guest is within every limit, and may cross again. With one subscription, a crossing cost the bystander up to 1.4 s, and with a subscription to only the player's row up to 0.8 s. This breaks L2. `journal/gateway-isolation.md` lists the quadratic time.
`Owner::follow` (`stream/owned.rs`) searches the frame's history once for each moving row and each subscription, all in one turn. `Mirror::release` (`mirror/apply.rs`) searches the list of rows in transit once for each row, in every gateway that mirrors the zone.
Follow all of an owner's rows in one pass over the changes, slice that work like the rest of a survey, and index the rows in transit.

## Fix

No fix has been tried yet.

## Test

[`queries/hoarder_stops_gateway.py`](../../known-bugs/queries/hoarder_stops_gateway.py), which is expected to fail.
