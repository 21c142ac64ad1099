# Rooms

**The problem.** A studio could not make a dungeon for each party, or a house for each player. A trial from the documents took 60 lines and half the grid, and gave 16 rooms for ever.

[The guide](../docs/guides/rooms.md) says how a game uses them, and [another entry](rooms-in-views.md) how views and gateways do.

## The design

**A room is a row without a place, and its contents live in its key's home.** A place gains one case, `Place::In(room, point)`. `Grid::holder` says which shard holds any place, and `Grid::shards_in` which shards an area touches, in a room or outside.
Entering is then an ordinary move, and nothing in moves, call records, timers or messages had to change. The open world's code reads a point with `CellsRef::point`, which is `None` in a room. So border copies and feed windows leave rooms out without a test of their own.

The design that lost, by reasoning, was layers that are hashed over the grid. A dungeon could then straddle borders, so its ticks and its deletion would be distributed.

**One rule empties rooms: a row whose room does not exist is *stranded*, and is evicted or deleted.** Deleting a room changes only its own row. We first meant to log the work, as `DeferredTask::Purge` does for a large owner, or to set a timer on each player.

| Option | Why it lost or won |
|---|---|
| A deferred task that lists the contents | The deletion's work grows with the room. Late arrivals, restores and loads each need a case of their own |
| A timer for each eviction | It would travel with a row that leaves by itself, count towards the row's 64, and be exported |
| **Derived from the rows** | Nothing is replicated. A new writer, a restored world and a loaded one find the work by the pass that builds their index |

A writer keeps its rooms' rows by room and table, and by square. A turn runs up to 128 hooks, and then deletes up to 256 rows or 128 KiB in one transaction. Rooms take turns, so a large one holds up no other.

**Until its turn, a stranded row is an ordinary row.** To hide it at once, as a large owner's rows are withheld, would freeze a player whose hook has a bug. Logic must cope with a missing room anyway, because a row can arrive after the deletion.
For the same reason a write into a missing room is never refused, even in the room's own shard. A game would otherwise behave differently for one room in every few, by the zone that its key hashes to.

**A place names its room's table.** The first sketch had `{ in: key, x, y }` with `.orIn(dungeon, house)`, which cannot say which table the key is of. If all rooms shared one space of keys, a house and a dungeon could not both have their player's key.
Nor could the source of a move check the point against the room's size, and a destination cannot refuse a row. So a place is `{ in, table, x, y }`. `table` is the export, which a rename or a typing mistake cannot silently break as it would a string.

**Defaults that lose nothing.**

- A table of players must have an `onEvict`, or the game is refused. It is one that has the connect hooks, or a call that is addressed to its caller.
- The hook has not run until it has moved or deleted its row. `ctx.reject` does not end it, since that would leave the player nowhere.
- A key gets no new room while the earlier one has contents. A request waits for that, and a call is rejected.
- A publish cannot shrink a room, or take one out of an `.orIn()`. We thought of allowing that along with `--drop`, but a game that dropped its hook too would delete its players.
- A load makes its rooms in a round of their own, and refuses rows whose room neither the file nor the world has. A paused game empties no room, so an export's files can be loaded in any order.

**Stored data.** There is one value tag, one `Extension` and two causes. No field of a checkpoint is new, and a row of the open world has the same bytes as before.

## The promises

They are [W1 to W3](../docs/guarantees.md#rooms). The checker has W1's safety and W2, and holds a room's rows and events to its shard under C6 and S8. `zonedb-sim --focus rooms` checks that no row stays stranded, and its game compares each search with a plain reading of the zone.

## What it costs

**The open world,** in instructions by valgrind, in `tuning` builds without and with the change.

| Work | Before | After |
|---|---|---|
| A move in a writer and a follower (`shard_cost`, its first 130,000 calls) | 16,856 | 16,857 |
| A run of Driftmere's script (the mean of the example `cost`) | 21,540 | 21,548 |
| Two seconds of a gateway with 4,000 players (`zonedb-replay`, with equal digests) | 2,541 million | 2,540 million |

The script's figure was first 22,468, although no line on its path had changed. A few more functions in the library had nearly filled QuickJS's arenas of one size, so each run built another and freed it. Any game could have met that.
We first kept an empty arena only if no other had room, which gave 22,249, because a run frees a block of the full arena before it empties the new one. To keep one empty arena of each size removed the cost.

**Rooms,** in one writer's processor time on a busy machine, with the script and without Raft. The room is 1,000 m square, and its mobs are spread evenly. The figures in brackets are for the same rows in the open world of the same game.

| Rows in the room | A step | A search of 5 m | The call that deletes it | Its turns | Their median | The longest |
|---|---|---|---|---|---|---|
| 1,000 | 5.7 µs (4.6) | 4.3 µs (3.4) | 13 µs | 4 | 0.19 ms | 0.23 ms |
| 30,000 | 5.8 µs (4.7) | 6.6 µs (4.1) | 18 µs | 118 | 0.24 ms | 0.51 ms |
| 1,000,000 | 6.8 µs (4.6) | 90 µs (22) | 23 µs | 3,907 | 0.39 ms | 13 ms |

To create an empty room, enter it, delete it and be evicted takes 14 µs in all. We did not find out what took the 13 ms. A likely cause is the table of rows as it shrinks, which it does a few times in such a deletion.

**Memory.** A test opens 100,000 rooms with four rows each, deletes them all, and counts the bytes that a writer and a follower then hold. Hash tables used to keep their largest size, so the shard's maps now shrink once they are under an eighth full. Under 100 kB is left.
A room that clients have called directly leaves its call record for ten minutes, as any deleted row does.

## Rows with generated keys

A generated key's home is the zone that made it, so that a line of chat costs no trip. The documents said that every key was hashed, and the guild guide put 200 guilds in the starting town.
To change the homes would move stored rows, and cost each new row a trip. So the documents now say what happens, and `ctx.randomKey()` gives a chosen key whose home is any zone. It costs the request that creates the row.
For rooms both are of use: a random key spreads dungeons, and a generated one keeps a house in its door's zone.

## Clients

A released binary client cannot skip a value whose tag it does not know, and the Rust one cannot decode the schema's new extension.

| Option, all judged by reasoning | Why it lost or won |
|---|---|
| A new subprotocol | It would turn away old clients from every game, also those without rooms |
| Send old clients a plain point | They would draw a dungeon's rows in the open world, and frames could no longer be shared between clients |
| Fail only the subscriptions that show such a table | The old Rust client would still fail on the schema, and a game without its main view is of no use |
| **A feature bit, without which a game with rooms says `Goodbye`** | Other games are untouched, and the message says what to do |

The edge checks it, since every `Welcome` and `Game` passes there, also after a hand-over. So a refused client's `onConnect` may have run. JSON needs no bit, because it describes itself.

**Old bindings must not take a room for the open world.** Serde ignores unknown members, so Rust's `Point` read `{ table, in, x, y }` without complaint. It now refuses them, and the row is `Outdated`. C#'s `AsPoint` throws.
A C# `Place` and a TypeScript object still give their `x` and `y` to code that does not ask for the room.

**The names of a table's rooms are part of a query's definition,** as those of several owners are. A client names a room's table when it decodes the row, so it needs a snapshot if a row came before the schema that has that table.

We had listed the renumbering of a room's table between histories as work to do. There is none, since only arguments are renumbered and none can be a place.
That rule does cost a game something: Wolfmarch's bites and blows carry a point and a lair's key apart.

**A seed found a gap in the checker.** The longer schema changed the timing of seed 15 of `--focus rooms`. A bad token's subscription then waited for a stopped shard, so its reset listed it as ended, as the protocol allows.
The checker knew that only of results that it had seen, and took the later snapshot for a leak.

## Ten thousand players

In `workloads/rooms.toml`, 10,000 players enter and leave 2,000 rooms of uneven popularity, 1,200 times a second in all, and a writer loses its power. `rooms_outside.toml` has the same calls, with a teleport for each entry.
We ran each once, with a `tuning` build of `9ef80d1c` on 11 server cores of a busy machine. No promise was broken, no call failed and no stream was reset.

| | Rooms | The open world |
|---|---|---|
| Call to view, p50 and p99, in ms | 48, 93 | 60, 136 |
| The slowest view around the fault, in ms | 434 | 336 |
| Call to answer, p99, in ms | 20 | 34 |
| µs a player-second: edge, gateway, node | 143, 182, 391 | 187, 207, 402 |
| Views that were timed | 286,000 | 558,000 |

The target was a p99 within a fifth of the open world's. That is met, but it does not show that rooms are faster. We had guessed that a player would see as many others in both, and in the open world it sees twice as many.
The other work on the machine also differed between the runs. The rooms exist throughout, so only the simulator and the cluster tests make and delete them under faults.

## What remains

- `.inside()` and a centre that is a point mean the open world. A scope for a whole room by its key would serve spectators, and is not designed.
- The console's map leaves out the rows in rooms, and only its tables show them.
- The audit's model and its Python client have no rooms.

**Known limits.**

- In a game with rooms, a new writer and each publish index them anew, and the zone changes no row meanwhile. In one piece that took 8 ms for 30,000 rows in rooms. A publish could keep the indexes.
- A request that waits for a room to be emptied goes on waiting while the game is paused, and so refuses an export until the game is published without the pause.
- Two missing rooms between which a hook sends its row keep that hook running, like two handlers that send to each other.
