# Keys and homes: finding a row, and keeping it unique

**The problem.** A letter or a call names a row, which may be in any of 2,000 zones. A chosen key must have one row in the
world, and making a chat line must cost no trip. All of this is reasoned, and tested in `crates/shard/tests/shard/moves.rs`.

**One invariant does it all.** A key's *papers* (trail, call record, leases, timers) are in exactly one place, and its home
has a pointer exactly while they are away. A chosen key can be created only at home and only without a pointer, so it is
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
