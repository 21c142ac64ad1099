# One way to make a frame

## The problem

A live client, a slow one, and one that resumes on a cold gateway all need the changes that they lack, with the same
guarantees. The systems in our research kept a live path and a catch-up path, and most of their stream bugs were at the
switch between the two. We wanted no switch.

## What we built

A stream is a frontier and an aim, and holds no rows. Each mirror keeps its history with old values, and can be read at
any position in it. Every frame, live or not, is *pulled* from that history, from the stream's frontier to a later one.

The design that we started from had the gateway hold a feed back until its needs were met, so that there was one
consistent frontier for the whole gateway, and "park" the connections that touched a late shard. We dropped that before
building it. It has a timeout to tune, and two modes. Instead mirrors never wait, and each stream finds its own latest
consistent frontier. Reading a mirror a little behind its head is cheap: the rows that have not changed since, and the
old values of the few that have.

## Where the starting design was wrong

These were found by reasoning while writing the code, not by a test.

**A followed row's destination cannot always join the frontier "before the arrival".** Take a client with shards W and Z,
following a row in W. The row goes from W to X. A moment later X sends something to Z. If W's feed is late, the client can
already have Z at a position that needs X *after* the arrival, since needs are not transitive and X was not in the
frontier. Now the departure is shown, and X must join both before the arrival and after it.

So a frame follows such a row through as many shards as it takes, sends its changes from each, and lists in `left` the
shards that it read and does not keep. X joins at its latest position. That also saves a frame for each hop.

**Nothing said how to order two shards' changes within a frame.** A row can leave a view in A, go to B while nobody sees
it, and come back into view there. The two changes must not be swapped, though neither is a move. Sorting by needs at each
frame would be slow. Each transaction now has a *stamp*, a Lamport time that is above those of all it needs. A frame sorts
by it. Stamps also say where to pick a row up in the next shard, and where to cut a long catch-up into frames, since all
transactions up to a stamp are always a consistent frontier.

**A dead row can come back as a ghost.** If a followed row is deleted and its last shard leaves the frontier, nothing keeps
a lagging shard from showing an old copy in transit. The shard that deleted it stays in the frontier.

## A long catch-up is many frames, not one frame in pieces

A frame is cut at about 4,096 changes. Each part has its own token, so a client that is cut off again keeps its progress,
and the gateway holds one part at a time for a slow socket.

## Tokens

The frontier is in each frame anyway, so the token adds only a *seal*: the aim and an 8-byte SipHash over the history, the
caller, the frontier and the aim. Checking an aim against history instead would have meant a nearest-K search at an old
position for each of 50,000 resumes.

## Encrypting the seal

The seal was authenticated but not encrypted, on the belief that a client already knows its own aim. That is false when a query hides the
position of a row that it follows: the token then gave the position away, to the millimetre. Leaving positions out of the token would not be enough,
because the distance of the K-th nearest row is in it too, and a resuming gateway needs both to know what to mirror.

Every frame carries a seal, so its cost matters. These figures are for a 26-byte aim and a frontier of four shards, the best of seven runs on a busy machine.
A whole frame costs a gateway about 6,500 ns without its socket write.

| Construction | Time (ns) | Added to the aim (bytes) |
|---|--:|--:|
| SipHash alone, as before | 66 | 8 |
| **The SipHash as the IV of AES in counter mode** | **78** | **8** |
| The `aes-siv` crate | 350 | 16 |
| The `aes-gcm-siv` crate | 378 | 16 |

We chose the second. It is the synthetic IV construction of RFC 5297 with a shorter tag, built from the RustCrypto crates' primitives.
A ready-made AEAD would be easier to trust, but would add about 4% to the time and to the size of a typical frame.

Two smaller leaks went with it. Positions were variable-length integers, so the length of a seal gave their magnitude; they now have a fixed width.
And any step of a followed row caused a frame, even an empty one; now only a change of zone does. The frontier still shows which zone a followed row is in.

## A key that has no row

A stream used to stop watching a minted key once it had no row, because a minted key is never used twice. Two cases broke that reasoning. The key
may not have been minted yet, and rows that are given to a deleted owner wait at that owner's home. Both were fixed by deleting the special case:
the home of any followed key that has no row is in the frontier. The cost is one filtered mirror when a followed row is deleted away from its home.

We considered deleting a row that reaches a deleted owner. We keep it, because a trade that races with a deletion would otherwise destroy an item,
and the game can still reach the row by its key.

## Logical timestamps are not ages

This is from when they came from the wall clocks. Nodes now share a clock for them ([queries-150](bugs/queries-150-access-ends-by-the-clocks.md)), so it matters only just after a whole cluster has started.

When a followed row is deleted, the stream must find the point in its home's history from which a new row could appear. It did so by logical timestamp.
A home whose clock was once 90 s ahead keeps timestamps above the deletion's for 90 s, so its history seemed too short, and the client was reset.
The stream now also accepts a history that begins before the home came to depend on the deleting transaction, which involves no clock.
A second use of timestamps as ages, to decide that no other replica could have a longer history, was removed: the gateway now asks each replica once.

The checker had hidden this, because it added the largest possible clock error to every age. The simulator now records when each batch really committed, and
the checker goes by that. With the fix taken out, 3,000 seeds still passed, so the simulator rarely or never reaches this case. A test on real processes does.
