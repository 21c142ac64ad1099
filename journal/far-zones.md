# Mirroring less of the world

## The problem

Regions were meant to keep a gateway's mirrors to its own corner. In `world.toml` each gateway still mirrored 142 of the 150 zones
and applied all 62,000 transactions a second, for about a fifth of its time. The metrics named three causes, in the reverse
of the order that I guessed:

1. **Teleports.** There are only 27 a second. But the frame that shows one needs the zones at both ends, whole, and they then
   lingered for 15 s.
2. **Onlookers** who pick a new far city every 30 s.
3. **Followed players,** one or two in each of some 75 zones.

## What we did

- **A sieve on the feed.** A node leaves out the changes that the reader has not asked for, and keeps positions, needs and rows in
  transit, so that a sifted mirror is in a frontier like any other. It began as a set of tables, which suits the festival's
  viewers and does nothing for a followed player. It now also has 128 bits for rows. That is a fixed size, and two can be joined.
  Widening one takes a new picture.
- **Narrowing.** Sieves only widened at first, so a zone with one followed player kept the city that someone had once watched there.
- **A player who teleports is handed on straight after that frame,** and far mirrors last one second.

Afterwards a gateway had 91 to 128 mirrors, most of them sifted, and applying changes fell from 5.5% of its profile to under 3%
(the same busy machine, one run each).

## A new picture must not stop the old mirror

At first a shard had one feed, so a mirror stood still for all its watchers while it was widened, or while it fetched more of the past
for one old token. That broke L2, which we saw by reading. Now the picture comes on a second feed, and the new mirror takes over once it has
caught up with where the old one was.

## Why a teleport took half a second

Every run of `world.toml` had a slowest view of 500 to 900 ms, even on a quiet machine. I had put that down to the size of the pictures.
A log of what each late stream lacked showed eight pictures of the same zone, one after another: one for the player's row, one for each
of its five items, and then the neighbours and the tables. A survey stops at the first thing that it lacks, and each took a round.
A departure says where the row is going, so a stream now asks at once for all that it will read there. At half scale, one run each, the slowest
view fell from 501 ms to 156.

## Runs of blanks

A sifted feed carried an empty transaction for each position, 30,000 to 45,000 a second a gateway, and the node decoded each batch again for each reader.
Now a batch is read once for all, and a run of emptied transactions is one number. The gain was not measured apart from [other changes](node-batching.md).

A run has no stamps, and a mirror needs one for each position. We first meant to give a run its last stamp. But a frame that is cut at a stamp
would then stop before the run, and hold back any zone that needs a position inside it. So each blank gets the *lowest* stamp that it could have had.
A cut may then take in blanks that are too late, which have no changes and no needs.

What the reader did not ask for, which includes other rows in transit, is sent every 50 ms, at the same moments for all of a node's feeds.

## A window on a far zone

A teleport cost a picture of a whole zone's 9,300 props, to show the few within 20 m for one frame. That was some 6 ms in one round in five.
A sieve by area had seemed impossible, since an update does not say where its row is, and a node has only the present to look it up in.

But only the *picture* is large. So the feed carries all of the table's changes as before, and the picture has just the rows in a window around the view.
The gateway passes over changes to rows that it has not got, and those cannot matter until one puts its row inside the window. Then the mirror stops vouching
for that table, goes on serving whoever does not need it, and is made again whole. The same goes for a row that was inside during the past that came with the picture.

So it is a bet that small views are of things that stand still, and losing it costs one more picture. Nothing is known of the game. A window is tried once for
each mirror, or a crowd of small views would ask for a picture each.

Taking in pictures fell from 2.5% of the gateways' profile to 1.4%, in one run each of `world.toml` on a busy machine. Its effect on latency was not measured
apart. The simulator loses the bet in one seed of 300.

## What is left

- A gateway still takes about 20 pictures a second, and a node still looks at every row of the zone to make one.
- A far zone is not sifted by a query's filter.
