# Batches of calls and feeds, which we did not build

## The plan

A design proposed that calls and answers travel as one message for each link, with their arguments left as bytes, and that all of a node's feeds go in one message. It estimated that these would save 7 µs of a player-second, and 30 in an action game.
On separate machines we also hoped for fewer packets.

## Why not

**It would save no packet.** A link already puts all its messages into one frame with one checksum, and writes once a flush. [The beat](quiet-worlds.md) is what made the writes fewer. A call's arguments are bytes from the client to the shard already.

**It could save little time.** These are shares of a gateway's samples in `perf`, by the functions' names, with the beat, on a busy machine. They leave out memory copies, which were 5% in all.

| | Encoding, decoding, checksums, links and hub | Checking and routing calls | Kernel |
|---|--:|--:|--:|
| 900 action players, 18,800 calls a second, before groups | 4.2% | 4.3% | 13.7% |
| 3,300 players at 45 a zone, with groups | 5.6% | 3.2% | 12.4% |

A batch would remove part of the first column only. The router must still keep each call until it is answered, and send it again alone. So we expected 2 or 3%, for a second form of every request in the hub, the detours and the simulator's network.
The hub of a process with many threads was not profiled. It decodes for all of them, so batches might matter there first.

## Where the packets are

With 120,000 players on separate machines at `1048cd48`, a gateway process of six threads made 11,700 writes a second, which is 0.3 for each call. **A node made 6,500, which is nearly one for each request,** and 2.5 for each entry.
It has 92 links and takes about 750 turns a second, so few of a turn's messages are for the same peer. Spacing its turns twice as far would, by estimate, save a sixth of the writes, and delay each of a commit's four steps.
Fewer peers for each node would save more.
