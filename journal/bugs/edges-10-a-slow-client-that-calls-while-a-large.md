# edges-10: A slow client that calls while a large frame is on its way is closed as idle, and never gets that frame

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

A client reads a snapshot of 20 MB at 100 KB a second, pings every 2 s, and makes 300 calls. After a minute the server hangs up, and the client has no snapshot, no answers and no `Goodbye`. Without the calls it gets everything. A client that reconnects resends those calls, so it meets the same end again (reasoned). At the documented 4 KiB a second, a frame of half a megabyte should be enough, and so should a `Game` message of 16 KiB in place of the answers.
It breaks L1, and the protocol's rule that only a client that has sent nothing for 60 s is closed.
Once 16 KiB of answers wait behind the frame, `Sockets::read_once` (`zonedb/src/sockets/reading.rs`) stops reading until the whole outbox has gone. The pings then never reach `Connection::check_idle` in the gateway.
Judge idleness at the socket, and count a write that makes progress as a sign of life.

## Fix

No fix has been tried yet.

## Test

[`edges/slow_snapshot_closed_as_idle.py`](../../known-bugs/edges/slow_snapshot_closed_as_idle.py), which is expected to fail.
