# edges-3: One slow reader with nearest-K queries stops every gateway in turn, even where the mirrors are warm

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

A player with 64 subscriptions to `.nearest(5)` stops reading for 45 s among 4,000 moving rows, and then reads again. All 12 honest players on the edge lost their connections, with 71 and 99 failovers in two runs. With 2,000 rows they kept them, but 180 of their answers took over 0.5 s and the edge made 370 failovers in 20 s.
It breaks L2 in its plainest sense, and L4.
`Stream::begin_frame` (`stream/frame.rs`) calls `write_live` for all of a connection's queries in one turn, and `Lens::reach_of` (`stream/area.rs`) searches at the frame's end without a look at the slice. At a position that is far behind, each search reads all the history since (see edges-7), so one turn takes seconds. A profile has 77% of the gateways' time in `reach_of`. The edge then passes the client from gateway to gateway.
Let a draft stop between queries and inside `reach_of`. Make an edge move only once, or close, a client that has twice been on a gateway when it fell silent.

## Fix

No fix has been tried yet.

## Test

[`edges/slow_reader_stalls_gateways.py`](../../known-bugs/edges/slow_reader_stalls_gateways.py), which is expected to fail.
