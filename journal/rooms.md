# Rooms

**The problem.** A studio could not make a dungeon for each party, or a house for each player. A trial from the documents took 60 lines and half the grid, and gave 16 rooms for ever.

**Where it stands.** The model, the script, the shard, loads, exports, backups, SQL, [views and gateways](rooms-in-views.md), the checker and the simulator have rooms. Clients do not, so `check_released` in `script/src/rooms.rs` refuses such a game wherever one is compiled.
Tests pass it by with `compile_with_rooms`. The types are in `script/js/rooms.d.ts`, which no project is given yet. [What remains](#what-remains) is listed below.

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

These go into `docs/guarantees.md` with the guide. All the others hold for a row that moves between rooms and the open world.

**W1. Emptied.** A row whose room does not exist leaves it, through any failure, restore or load. If its table has an `onEvict`, that hook takes effect for it once, unless the row has left first. Any other such row is deleted, with what it owns.
No row of a room that exists is treated so. This waits while the game is paused. A hook that fails, or leaves its row in that room, takes no effect and waits like a reply.

**W2. New rooms are empty.** A room that the game creates has no rows but those that the same transaction puts there.

**W3. Walls.** A room's contents are in the room's shard, where one transaction reaches them all. `ctx.within`, `ctx.nearby` and a query's area find rows only on their centre's side of the walls, and an event is heard only on its own side.
`ctx.all`, `ctx.find` and `ctx.between` are not areas, and read the whole zone with its rooms.

The checker has W1's safety and W2, and holds a room's rows and events to its shard under C6 and S8. `zonedb-sim --focus rooms` checks that no row stays stranded, and its game compares each search with a plain reading of the zone.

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

## A draft of the guide

A **room** is a row that other rows can be in, such as a dungeon or a house. It has a plane of its own, and takes no space in the world.

```ts
import { call, onEvict, query, request, room, t, table } from "zonedb";

export const dungeon = room({ id: t.key(), boss: t.key().optional() }).size(200, 200);
export const hero = table({ id: t.key(), at: t.position().orIn(dungeon) });
export const mob = table({ id: t.key(), at: t.position().orIn(dungeon), hp: t.u8().default(100) });

// A random key spreads the dungeons over all zones.
export const enter = call(hero, {}, (ctx) => ctx.ask(dungeon, ctx.randomKey(), open));

export const open = request({}, (ctx) => {
  const boss = ctx.insert(mob, { at: { in: ctx.key, x: 90, y: 90 } });
  return ctx.insert(dungeon, { id: ctx.key, boss });
}).replied((ctx, _, key) => {
  if (ctx.get(hero, ctx.key)) ctx.update(hero, ctx.key, { at: { in: key, x: 5, y: 5 } });
});

// A place without `in` is in the open world, so a step keeps the rest of the place.
export const move = call(hero, { to: t.point() }, (ctx, { to }) => {
  ctx.update(hero, ctx.key, { at: { ...ctx.get(hero, ctx.key)!.at, ...to } });
});

export const finish = call(hero, {}, (ctx) => {
  const { at } = ctx.get(hero, ctx.key)!;
  if (at.in === undefined) return ctx.reject("you are in no dungeon");
  if (ctx.inRoom(mob, dungeon, at.in, { limit: 1 }).length > 0) ctx.reject("something still lives here");
  ctx.delete(dungeon, at.in);
});

export const evicted = onEvict(hero, (ctx) => ctx.update(hero, ctx.key, { at: { x: 50, y: 50 } }));

// It shows the hero's room, or the open world.
export const view = query({}, (q) => q.from(hero, mob).within(30).of(hero, q.caller));
```

- Create a room before you send anything there. A row that comes to a room which does not exist is evicted, or deleted if its table has no `onEvict`.
- After a deletion the contents go within a few transactions. Until then `ctx.get(at.table, at.in)` finds no room for them.
- With `.orIn(dungeon, house)`, give `table` too, as in `{ in: key, table: house, x, y }`. A place that you read always has it.
- Give a room a timer to end it, and a repeating one for its tick. Both go with the room.
- A room shares its zone's writer, so it can be as busy as a zone and no busier.

## What remains

**Views.** `.inside()` and a centre that is a point mean the open world. A scope for a whole room by its key would serve spectators, and is not designed.

**Protocol.**

1. Binary clients must decode tag 13: the room's id as a varint, and then x and y as four bytes each. JSON already has `{ table, in, x, y }`, but its errors and `describe` do not offer that form.
2. Send `Extension::Rooms` to clients (`is_for_clients`), without the hooks, as [`Extension::Owners`](several-owners.md) is sent. Refuse a client that lacks a new capability, since it could not even skip the value.
3. A step in a room takes the short form, and leaves its row in that room. Gateways, `Expander` and the Rust core do that. TypeScript, C# and `protocol.md` must too.
4. Add vectors for both, and seeds for the fuzzers.

**Clients.** The values of TypeScript (`values.ts`, `codec.ts`), C# (`Value.cs`) and Rust (`typed.rs`), each client's renumbering of the table in a place, the three generators of bindings, and the console's map and `/v1/schema`.

**The rest.** `zonedb test` must load rooms first, and take a place as a game writes it (`testbed/src/operator.rs`). Then come Wolfmarch's dungeon, a workload of 10,000 players in 2,000 rooms, and the audit's model.
Last, join `rooms.d.ts` to `zonedb.d.ts`, delete `check_released` and `compile_with_rooms`, and write the manual: the guide, the promises, the limits (a room is at most 100 km wide and high), `ownership.md`, `game-api.md`, `sql.md`, loading, spreadsheets, the tag in `protocol.md`, and the causes `evict` and `stranded` in `zonedb log --help`.

**Known limits.**

- In a game with rooms, a new writer and each publish index them anew, and the zone changes no row meanwhile. In one piece that took 8 ms for 30,000 rows in rooms. A publish could keep the indexes.
- A request that waits for a room to be emptied goes on waiting while the game is paused, and so refuses an export until the game is published without the pause.
- Two missing rooms between which a hook sends its row keep that hook running, like two handlers that send to each other.
