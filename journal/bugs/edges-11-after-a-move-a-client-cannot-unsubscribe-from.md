# edges-11: After a move, a client cannot unsubscribe from a stopped zone, and all its other results stay frozen

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

A player in a healthy zone also watches a square in a zone that loses two replicas, while the third lacks the last change. Its view goes on until its gateway dies. On the next gateway it unsubscribes from the square. 30 s later the unsubscribe had no answer, the player's own committed step was not shown, and a new subscription in the healthy zone had no result. Without the move the unsubscribe works. A plain reconnect should meet the same (reasoned).
It breaks L3, since no query of the stream touches the stopped zone any more.
Every frame needs a mirror of each shard of the old frontier, at or beyond the client's position (`Stream::check_mirrors` in `stream/survey.rs`, and `Cut::latest`), even if its only purpose is to drop that shard.
Let a shard that no live query needs leave the frontier at its old position, without a mirror.

## Fix

No fix has been tried yet.

## Test

[`edges/unsubscribe_from_stopped_zone.py`](../../known-bugs/edges/unsubscribe_from_stopped_zone.py), which is expected to fail.
