# Rooms in views

**The problem.** A view must follow its centre into a [room](rooms.md), and show nothing through the walls. Views are built on a place that fits one word, `Spot`, which they test eight at a time. A room's id and a point take two.
The open world had to get no slower, and a view in a room had to be served in [groups](../ARCHITECTURE.md#groups) like any other.

## The options

Only the last was built. The others lost by reasoning.

| Option | Why it lost or won |
|---|---|
| A `Target::Room` that tests a room's rows one by one | It needs a second nearest K, a second scan and a second kind of group. A step would change no spot, which every fast path takes for a row that stands still |
| A mirror for each room | Each has a history with a boundary for every position of its zone, and blocks of 7 kB |
| A tile for each room on one large plane, by a hash | Rooms of 200 m make 67 million tiles, so two of 2,000 collide in one world of 35. That path would be wrong, and never tested |
| The same, with tiles that a gateway hands out | A tile must outlive every history, token and stream that has a point in it |
| **All rooms on the same tile** | Points tell a room from the open world, and the cells tell rooms apart. Every two rooms collide, so the tests take that path all the time |

## The design

**The plane of rooms lies 1,025 km west of the world,** beyond any radius. A row in a room has a point there, so entering a room is a long teleport, and the open world's loops need no test of their own.
The sum of a coordinate and a radius must fit 32 bits, which limits a room to 100 km.

**Whatever goes by points gets the rows and changes of one room.**

- A history indexes a room's changes in the words that it has for owners, so the open world's stripes never list them. One change in 256 is a false hit, and its cells then decide.
- A mirror has buckets for each room and table. It does not know a room's size, so their square doubles until it has every row.
- A group is in one room. Its window replaces the points of other rooms by none, and its cut says which room a search looks into. The code that reads circles and the nearest K in groups did not change at all.
- A walk whose base is behind a wall reads the changes of both sides, and judges each by its cells.

**A token has the centre's room in place of its point.** Either is only a hint of what to mirror first, and a view in a room needs whole tables, since no feed's window has a room's rows. So seals are as long as before.
Steering needed no change, because it goes by the shard that holds the player.

**A prepared update grew from 40 to 48 bytes.** It holds the full form beside the short one, and a room with a random key makes that 9 bytes longer. Without the growth no step in a room would be copied.
To leave the room out, and have each caller supply it, would have touched every place that copies an update.

## What it costs

All figures are instructions by valgrind, in `tuning` builds of the commit before rooms, without and with them.

**The open world is 0.6 to 1.1% slower,** which misses the aim of no cost. These are two seconds of `zonedb-replay`, with equal digests.

| Tape | Before | First version | Now |
|---|---|---|---|
| A town of 2,463 players, at 13.7 frames a second | 1,369 million | 1,386 | 1,384 |
| Armies of 3,500, at 13.2 | 3,248 million | 3,284 | 3,269 |

The first version passed a window's visitor to a function for rooms that was not inlined, which moved the loop's variables to memory, and shared a loop of `top_strip`.
What is left is mostly the test for a room in `Binding::matches`, and copies of regions and updates that have each grown by a word.

**A view in a room costs 14 to 18% more** than one outside. In the gateway tests' rig, 200 parties of five take five steps a second for two seconds, each in a room or apart in one zone. The figures are the whole gateway's, with the snapshots.

| Beside them in the zone | In the open world | In rooms |
|---|---|---|
| Nobody | 300 million, in 1,312 groups | 354 million, in 9,575 groups |
| A festival of 4,000, which nobody watches | 433 million | 496 million |

So a festival on its feed costs a dungeon about what it costs any other view. The rest is each small group's own cut and window, and reading a room's id from the cells.
A random key takes nine bytes, and reading those in a loop was half of the difference until it was done in one word.

## What the tests found

The oracle's rooms have the open world's coordinates, and two of them share their words in the index. Both judges find each of three planted bugs within two seeds.
The first version of that game found only one of them: a move between rooms has no short form, so only a false hit of the index can be copied by mistake.

Reading that code showed **a crash that needed no rooms.** A move without a short form was written as a full op, and the mirror took it for a prepared update if it had just that length. A group then failed to read it, and stopped its gateway.
A step of over two metres with a text of the right length was enough. The oracle's rows were too short to reach it.
