# queries-19 = edges-20: A connection can be marked as queued without being in the queue, and would then get only heartbeats

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

As `queries-19`:

While drafts hold over 128 MiB, `serve_queue` (`gateway.rs`) gives a turn to the largest draft through `work_on`, which does not enqueue. If that connection was not in the queue, because its last turn ended in `bounce` or in a reset's wait for the shared shard, the turn can set `is_urgent`. `on_sweep` then passes over it for ever.
Use `with` for a connection that is served out of turn.

As `edges-20`:

While drafts hold over 128 MiB, `Gateway::serve_queue` (`gateway/src/gateway.rs`) gives a turn to the largest draft through `work_on`, which does not enqueue. If that connection was not urgent, as while `reset_waits` for the shared shard, and the turn makes it so, the sweep passes it over for good. Enqueue the connection that was served, too.

## Fix

No fix has been tried yet.

## Test

None yet.
