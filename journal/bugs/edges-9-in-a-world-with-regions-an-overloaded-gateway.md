# edges-9: In a world with regions, an overloaded gateway cannot hand clients back, because they are behind

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

Three gateways are 47% busy. Two are paused for 8 s, and come back with their regions. Ten seconds later they still have no client, while the third has all 184. The crowd is 17, 27, 37 and 47 s behind at ten-second intervals, and the edge made 10,362 failovers.
It breaks L1.
`Connection::hand_over` (`connection/steering.rs`) does nothing while the connection `is_urgent` or has an unanswered call, and `serve` calls it only straight after a frame. A client that is behind has every frame cut short, which makes it urgent again, so the gateway sheds nobody just when it must.
A hand-over needs only the edge's last token, so do it from the upkeep once it is overdue, whatever the state of the stream.

## Fix

No fix has been tried yet.

## Test

[`edges/overloaded_gateway_hands_nobody_back.py`](../../known-bugs/edges/overloaded_gateway_hands_nobody_back.py), which is expected to fail.
