# edges-11: After a move, a client cannot unsubscribe from a stopped zone, and all its other results stay frozen

**Status:** fixed

## How it showed

A player in a healthy zone also watches a square in a zone that loses two replicas, while the third lacks the last change. Its view goes on until its gateway dies. On the next gateway it unsubscribes from the square. 30 s later the unsubscribe had no answer, the player's own committed step was not shown, and a new subscription in the healthy zone had no result. Without the move the unsubscribe works. A plain reconnect should meet the same (reasoned).
It breaks L3, since no query of the stream touches the stopped zone any more.

## Cause

Every frame needed a mirror of each shard of the old frontier, even if its only purpose was to drop that shard.

## Fix

A stream that has come with a token drops a stopped zone that no query touches, at the client's position, in a frame that changes no result (`stream/leaving.rs`).
That would be wrong if a result held a row that is in transit from that zone, or an owned row that may be in it. Each seal has a bit for each shard that says so, and such a zone is waited for.
The bit errs on the safe side: it is also set for a zone with over 16 rows in transit, while any owned row of the stream is apart from its owner, and in the tokens of earlier releases.

## Test

`a_client_that_has_resumed_can_unsubscribe_from_a_stopped_zone` and `it_keeps_a_stopped_zone_from_which_a_row_of_its_results_is_in_transit` in `crates/gateway/tests/gateway/seals.rs`.

## Cost

A seal is a byte longer for every eight shards of its frontier, and making it looks at up to 16 rows in transit in each. Older tokens still work.

## Review

An independent review read the conditions for leaving a zone, and ran new seeds of the simulator that take this path. It found no wrong result.
