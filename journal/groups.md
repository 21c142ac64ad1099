# Groups

## The problem

A frame took about 23,000 instructions, and most of them did not depend on the client: a cut, a pass over each zone's history, a frame head and a request for closings.
It also touched the connection, its queries and their plans, which had left the cache since its last turn.

## The decision

A stream in its usual state is parked in one small record, and parked neighbours that read the same shards share that work ([ARCHITECTURE.md](../ARCHITECTURE.md#groups)).

- **A group only sifts and copies.** It judges every hard change with the general engine's `Section` and `Rim`, and both engines write ops with one `SectionWriter` and seals with one `ShardState`. So there is still one definition of each.
- **A group may refuse any frame.** It moves a member only once the frame is certain. A crossing, a teleport, a new zone in view or a spent budget goes to the stream.
- **Taking a connection unparks it.** Only `Seat` reaches a parked one, for calls and answers. So new code cannot read stale positions by mistake.
- **A group is billed to its members,** and stops at the end of its lane's time.

## Each step by itself

The figures are callgrind's instructions for a player-second, over 2 s of a [replay](replay.md). The machine was shared, and the processor time of one build varied from 49 to 92 µs, so times say little.

Each cell has thousands of instructions before and after one step, on one tape. Tapes were recorded again between the steps, so neighbouring rows differ a little.

| Step | Capacity | Action | Army | Thin | Festival |
|---|--:|--:|--:|--:|--:|
| *Players, and frames a second* | *4,000, 13.8* | *900, 30* | *3,500, 13* | *3,300, 10.3* | *4,010, 13.8* |
| Groups, with steps and the nearest K, sorted by shards | 319 to 172 | 1,508 to 1,031 | 557 to 469 | | |
| Seals and bills without unparking, joined lanes, and a cheaper window | 174 to 167 | 1,063 to 1,024 | 489 to 424 | | |
| Fixed areas, and early upkeep only after a change of a client's own routes | | | | 135 to 121 | 418 to 191 |

The thin world has the country players of `whole_world.toml`, 46 to a zone. In the festival, each player has a nearest 100 and a rectangle around the stage.

The parts of the first row were built at once, so only a prototype has their separate gains. It took these times for a player-second of the capacity tape: 94 µs before, 73 with parking and groups, 61 with the centre's steps, 57 with the nearest K, and 52 sorted by zones.

On separate machines, with 120,000 players, the first version made 92% of the frames. It cost 181 µs a player-second at 8.4 frames a second, with 1.5 frames for each turn of a group.
That world has 45 players in a zone, so by its geometry about six read the same shards. Its profile is flat: groups have about 15%, mirrors 10%, the searches after a step 9%, and the kernel over 9%.
**The aim of 55 µs has not been reached on a live gateway.**

## How it is checked

- The oracle's `neighbours.rs` holds the frames of 16 clients against the definition and the checker. It also runs both engines in lockstep, and demands the same frames and seals.
- The simulator's `--focus crowds` puts 24 to 40 clients into one to four zones.
- Both find two planted bugs that only a group of several has: a window that fits only the first member, and a member that begins before its own position.
- The oracle also failed when a window left out the fixed areas. Two tests in `crowds.rs` fail if a huge group is not interrupted, or if a full edge unparks streams.

## What failed

- **Lanes of 64 or 128 connections,** as in the prototype. An overloaded gateway then let calls through in bursts, and bystanders waited for guests' lanes. Lanes are now joined only if they fall in one beat, so an overloaded gateway keeps lanes of 32.
- **Lengthening a lane to the end of its last group** failed the same tests.
- **Lower prices for a group's work.** At 25 ns for each copied change, those tests failed too. A frame keeps its price.
- **Closings without a rest.** The first version left the bound on closings to each zone. With fixed areas, a parked stream then closed a far zone 200 times where ten are allowed. A group now asks only if some member may.
- **Seals by the stream.** The first version unparked each stream about once a second for its seal. In an army that was a fifth of all work.

Three tests of overload in `crowds.rs` are close to their bounds with either engine, and small changes to the sweep's timing move them widely.

## Not done

- Groups have since come to serve [followed keys and limits](groups-for-any-query.md), and [crossings](marching-in-groups.md). Streams of only fixed areas stay with the general engine, so `steady.rs` remains.
- Members share no searches after a step. They have since come to [share their ops](nearest-cost.md).
- Clients that have waited for a full edge are served in that edge's order, which splits their groups. That may be why the groups of the large run were small.
