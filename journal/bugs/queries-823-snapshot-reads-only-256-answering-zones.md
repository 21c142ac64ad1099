# queries-823: After a reconnect, a snapshot reads only 256 of the zones that have answered a guest

**Status:** fixed

## How it showed

An independent tester of the core found it by reading, and a test with a lower limit confirmed it. A guest that had been answered in over 256 zones reconnected, and its snapshot lacked a row that its call had sent from a zone with a higher number (S5).
For a player with a JWT the limit was 4,096 zones.

## Cause

The fix of [queries-16](queries-16-snapshot-lacks-own-move.md) bounded the work that a forged `Hello` can cause by dropping the zones beyond the connection's limit on followed rows.

## Fix

No zone is dropped, and the limit now bounds how many one frame reads. While there are more, the gateway asks for their mirrors in batches, and strikes off each zone from which no row of the client's calls can still be in transit (`thin_sources` in `stream/sources.rs`).
The snapshot's frame reads the rest.

## Test

`a_snapshot_has_a_row_that_was_sent_from_any_of_more_zones_than_a_connection_may_read_at_once`, in `crates/gateway/tests/gateway/own_writes.rs`.

## Cost

Such a client's first snapshot after a reconnect takes longer, and waits if any of those zones has stopped. One forged `Hello` can make a gateway open a mirror without rows of every zone, and keep them until the snapshot, which used to take one `Hello` for each 256 zones.
That could also stall a gateway, until the fix of [edges-1121](edges-1121-forged-hello-stalls-a-gateway.md).
