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
