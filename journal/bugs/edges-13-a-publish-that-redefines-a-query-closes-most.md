# edges-13: A publish that redefines a query closes most of the connections that watch it, if their results are large

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

400 players read at full speed, each with a result of 3 MB. After the publish, the gateway closed 222 to 325 of them with "this gateway has no memory for so large a message". They came back and were closed again, up to 2,551 times in all. We saw them converge in the end. A wave of logins or of resets should do the same.
It breaks L4. The protocol lets a server close only slow sockets to save memory.
`Sender::send_frame` (`edge/src/link/sender.rs`) queues a frame of over 128 KiB for chunks and charges no window for it, so the gateway goes on making snapshots until `EdgeLinks::check` sheds clients at 512 MiB.
Count the bytes that wait for chunks as congestion, so that further snapshots are postponed.

## Fix

No fix has been tried yet.

## Test

[`edges/publish_closes_fast_readers.py`](../../known-bugs/edges/publish_closes_fast_readers.py), which is expected to fail.
