# replication-1400: A follower joins pieces of two encodings of a snapshot, and loses committed rows

**Status:** fixed

## How it showed

An independent tester found it on three real nodes, while attacking the fix of [replication-1041](replication-1041-snapshots-never-finish-over-a-slow-link.md). A leader was killed while a follower fetched a snapshot from it. It was started again at once and elected again, and its first entry was slow to commit.
When that follower later wrote the zone, calls did not find about 2,500 of 10,000 committed rows. Nothing was logged, and `zonedb status --check` passed. That broke C3.

## Cause

A snapshot was named only by the index of its last entry. But its rows are encoded in the order of a hash table, which differs with each process. The restarted leader made a new snapshot at the same index, and served the rest of that one.
The joined bytes could be decoded, with some rows twice and others not at all, and the whole had no checksum. The fix of replication-1041 exposed this, because a follower now keeps its bytes for 3 s without a leader.

The rest of this section comes from reading the code, and was not reproduced.

It did not need a restart. A leader drops a snapshot that nobody has asked about for 3 s, and makes another when it is asked again. Transactions that have not committed can make its table grow meanwhile, which changes the order at the same index.

Release 0.2.0 has the same fault, but is far less exposed. Its order depends only on the table's size and history, and a follower gives up as soon as it has no leader, or after 3 s without a piece.
So the leader must make a second snapshot at the same index, in another order, within 3 s of the last piece's arrival and without the follower noticing an election. That takes delayed or lost messages.

## Fix

Requests and pieces name a snapshot by its index and the CRC-32 of all its bytes. A leader that is asked for another snapshot than the one it has sends its own from the start, and the follower begins again.
The follower also checks the whole against that checksum before it decodes it. If they differ, it logs a warning and fetches the snapshot again.

The other things that are put together from pieces were read for the same fault, and none has it:

- A copy of the shared tables comes in pages of whole rows, ordered by their last changes. Each page names its sender's process, and the copy begins again if that changes.
- A snapshot of the rows near a border is one message. Each update names the committed position that it follows, so it does not depend on an encoding.
- A gateway's picture of a zone belongs to one opening of a feed. A part that is missing or comes twice makes the gateway open the feed again, under a new number.
- The backup agent reads snapshots that have a random id for each encoding, and begins again if the id changes.
- A restore encodes each shard once, and names its pieces by a random id of its own. A node discards those of any other restore.
- A client joins the pieces of a frame only within one connection.

## Test

`pieces_of_two_encodings_of_a_snapshot_are_not_joined` and `a_snapshot_that_does_not_match_its_checksum_is_fetched_again`, in `crates/node/tests/node/slow_links.rs`. Both fail without the checksum.

## Cost

Requests and pieces have one more field. The leader and the follower each make one more pass over a snapshot's bytes, on the node's main thread.

## Review

An independent tester reran the first case, and made 78 installs of snapshots of zones, the shared shard and the directory under kills, restarts, pauses and disk faults. It found no wrong row.
The same check found wrong rows of a shared table at once without the fix.
