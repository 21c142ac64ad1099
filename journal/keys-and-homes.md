# Keys and homes: finding a row, and keeping it unique

**The problem.** A letter or a call names a row, which may be in any of 2,000 zones. A chosen key must have one row in the
world, and making a chat line must cost no trip. All of this is reasoned, and tested in `crates/shard/tests/shard/moves.rs`.

**One invariant does it all.** A key's *papers* (trail, call record, leases, timers) are in exactly one place, and its home
has a pointer exactly while they are away. A chosen key can be created only where its papers are, so it is
unique with no lock and no round trip. A deletion elsewhere sends the papers home in an *obituary*, which needs the trail
and the deletion, so no frontier shows the old row beside the next. A minted key's home is the shard that made it, so a chat
line that is born and dies in one zone never has papers to send.

**Three ways to find a row**

| | A letter takes | Kept for each row | Cost a crossing |
|---|---|---|---|
| Only pointers left behind | as many hops as the row has made | a pointer in every zone it has left, for ever | nothing |
| The home takes part in each move | two | one pointer | a third shard that can hold the move up |
| **A notice to the home after each arrival** | two, or a few more just after a move | one pointer, and others for a minute | one envelope that nobody waits for |

Notices from different zones reach the home in any order. Each carries the row's count of hops, and may move a pointer forward
but never make one. Otherwise one that came after the obituary would bring a dead key's pointer back, and letters would circle.

A sender uses its own pointer only while it is under five seconds old. An older one may be the start of a long walk.

**What it costs.** Each item has its own home, so a player whose items were made in five zones sends up to six notices a crossing.
If a notice is held up for longer than the pointers last, letters for that row bounce between its home and its last known
zone until the notice comes. That wastes transactions, and loses nothing.

## Choosing a key away from its home

A respawn deletes the player's row and inserts it again in one call. The shard allowed a chosen key only at the key's home, so it rejected the respawns of 12 players
of 16, and told them to address the call as they already had. The test for uniqueness is now the same as the test for where a call runs: the shard holds the row,
or it is the home and has no pointer. Exactly one shard passes it at a time. The log has the net change, an update, so no stream needed a change.

The same key in *another* table is another row, whose metadata is at the home. A zone away from the home cannot know whether it exists. Lending the right to create it
would need a round trip inside a transaction, and a stream that follows an absent key reads only the home. So that insert is still rejected, but now with the true reason and the remedy.

## When the home has stopped

**The problem.** A gateway that had no route for a row asked the key's home. While one shard was stopped, the players whose keys hash to it could not sign in, although
they stood in healthy zones (L3). A route that led to a stopped shard which the row had since left had the same effect.

| Option | Outcome |
|---|---|
| The client brings the zone that it last saw | Not built. A new device has none, and nor has a player who follows another |
| Ask the home's surviving replicas | Not built. There may be none, and their pointers are stale as soon as the player moves |
| A second home for each key | Not built. It doubles the notices of every crossing, and two stopped shards bring the problem back |
| Ask every shard | Not built. It takes 2,000 requests for each row |
| **Ask every node, for many rows at once** | Kept |

After 500 ms without an answer, the gateway sends each node the rows that it is looking for, and a node answers only if one of its writers holds one or is the home of an absent one. The answer changes
a route and nothing else. So a wrong answer costs a redirect, and no answer leaves the request waiting for the home, which alone can say that a key has no row.

A gateway asks for at most 64 rows every 100 ms, in one message to each node. In a world of 2,000 zones that is at most 1.3 million hash lookups a second over the whole
cluster for each gateway that is searching (reasoned). Rows take turns, and those that the gateway has never found go first. Nothing is sent while requests are being answered.

A player who has no row yet, and whose home has stopped, must still wait: that shard is the one that would create the row.

### Messages

A message in the queue to a stopped shard cannot be taken back or sent a second way, because that shard may have taken it already. So the sender must know beforehand.

| Option | Outcome |
|---|---|
| Find the row before sending any message | Not built. It adds a round trip and a transaction to every message between zones |
| Send a copy straight to the row, which drops the second | Not built. Every row would need a record of the messages that it has handled |
| Every node tells every other which shards it writes | Not built. It needs no directory, but nodes that share no group would no longer be quiet |
| **The directory names the stopped shards in its answer to each node's report, and a writer parks messages that would go there** | Kept |

A parked message is in the sender's replicated state. The sender's node searches as a gateway does, for at most 640 rows a second, and the writer forwards the message to the shard
that answers, or by the usual way once the stopped shard is back. A shard parks at most 4 MiB for 4,096 rows, and more for the callers and rows that have little of that. Beyond it, the shard uses the queue as before.

**What is left.** The directory needs 2.5 s of silence, and a node asks it once a second. Messages sent in that time, or while the directory is stopped as well, wait for the home.
So does a row that is given to an owner in another zone. It could stay with the giver until the owner is found, but every stream would then have to follow a row that is apart from
its owner for minutes. Nothing is lost or repeated in any of these cases.
