# Short forms: a step in four bytes

**The problem.** Bytes cost several times what cores do. `capacity.toml` allows a player 14 kbit/s and took 27 to 29. `action.toml` allows 64 and took about 170.

## Where the bytes went

A frame in the country had 198 bytes: 95 of changes, 69 of seal, 16 of rows that enter and leave, 10 of head and 7 of frontier. TLS and the WebSocket added 24.
A step was 18 bytes: 2 for its kind and shard, 2 or 3 for its position, 4 for its row, and 10 for its point. With a guest's key of 52 bits it was 23.

In `action.toml`, 64 kbit/s are 8,000 bytes a second. TLS, heads, answers, seals and entering rows need about 1,900 of them, which leaves 5.6 for each of 1,100 changes.
So 6 bytes a step would miss, and 5 would leave no room for a crowd.

## Which row

A handle had to be the same for every client, work on every gateway, and reveal nothing that a query hides. No handle that is *unique* can do all three, because it is unique only by
depending on the other rows, and some of those are hidden. These options were reasoned, and only the last was built.

| Option | Why not |
|---|---|
| The key | It is short only in the bench. Guests and hashed subjects have 52 bits |
| A slot in the mirror | It differs between gateways, and counts hidden rows |
| A slot that the writer gives | It counts hidden rows too, and changes the log, checkpoints and restores |
| The distance to the row's last change | An entering row would reveal when it last moved while hidden |
| A hash, in full where the mirror sees a collision | A player who can choose keys could ask whether a hidden row is in the zone |
| A slot that each connection counts for itself | About 3.3 bytes a step, but no two clients would get the same bytes |
| **A hash, short only if it last named this row to this client** | Chosen |

So a mirror encodes each update once, with both its forms. One pass over a finished frame picks a form by a small map for each result. The pass depends only on what the client has been sent.
A new connection starts with empty maps, so tokens and `save()` hold no handles. A move to another gateway costs one full update for each moving row, or about 700 bytes more.
The view engine knows nothing of this, and still sorts and shares ops freely. A JSON client's pass picks the full form every time, so an edge needs no rows.

A trap: when a query hid one of an update's columns, the update was packed anew for that client, in full. The form would have told that a hidden column changed. That path now prepares the shown columns by the same function.

## The rest of the word

- **The position** stays, since the clients' and the checker's tests of order need it. Its low 6 bits are the same for everybody, and the client counts on from the shard's last change. A longer gap costs two bytes.
- **The shard and the unit** go with the name, and cost a step nothing. The unit is the largest power of ten that divides both points, so neither the mirror nor a client needs the schema for it, and a game on tiles gains without declaring anything.
- **A precision** rounds within the zone. Otherwise a point at the world's edge could round out of the world, and a load would place rows in the wrong shard.

## What each part gives

These are bytes a second in the views' `frame_cost` example, counted by a patch that was not kept. Its scenes last only a few seconds, so the full updates are nearly all first namings.

| Scene | Frames | Changes | Short updates | Full updates | Other changes | Entries and exits | Seals | Heads, with the WebSocket's |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Country | 16.6 | 102 | 350 | 354 | 459 | 263 | 78 | 121 |
| Field | 30.9 | 1,004 | 3,859 | 983 | 120 | 573 | 78 | 358 |
| Battle | 30.9 | 2,223 | 8,608 | 2,285 | 394 | 411 | 433 | 488 |

With 22 bytes of TLS a frame, the field has 53 kbit/s and the battle 106, before answers. An answer is 2 bytes with a frame, and 26 alone.
In the country, most of what is left is payloads that the workload makes incompressible, and TLS. At a millimetre, a step of 25 cm would be 5 bytes and not 4.

Real processes over TLS ran smaller worlds of the same density, on a machine so busy that frames came far too rarely. The last column adds the missing frames and calls by arithmetic, with every answer sent alone. It is no measurement.

| Workload | Frames a second | Calls refused | Measured kbit/s | At the intended rate |
|---|--:|--:|--:|--:|
| `capacity.toml` in 16 zones, the country | 4.3 | 0% | 10.8 | 13.7 at a tick of 60 ms |
| The same, again | 6.4 | 0% | 11.5 | 13.9 |
| `action.toml` in 4 zones, the field | 10 | 17% | 44.2 | 55 at 30 frames |

So the country has no slack: each further frame a second costs it 0.23 kbit/s. Naming rows that leave by a handle would save about 0.3 more.

## What it costs

These are nanoseconds an op on 32 cores at a load of 70 to 150, by turns. The Rust figures are from `cargo run --release --example frame_costs`, where 1,500 clients take turns.

| Applying | Before | After |
|---|--:|--:|
| Rust, 250 hits a frame | 51 to 60 | 42 to 43 |
| Rust, 10 steps a frame | 312 to 372 | 220 to 257 |
| TypeScript in Node, 36 steps | 228, 476, 467 | 197, 378, 383 |
| C# in Mono, 36 steps | 641 | 339 to 444 |

The gateway's pass is new work. I had guessed 5 ns an update.

| The pass | 250 hits | 36 steps | 5 steps, 20,000 clients |
|---|--:|--:|--:|
| As first written | 30 to 32 | 27 to 31 | 60 to 97 |
| With its loop apart from what is rare, and cells parsed once | 19 to 22 | 14 to 26 | 53 to 82 |
| With a prefetched table of our own (`47f968a3`) | 12 to 20 | 20 to 25 | 76 to 79 |

Half of the loop's samples wait for the client's map. The table should have hidden that, but the noise was larger than any gain, so the library's map stays.
Prefetching all of that table one client ahead gave 33 to 36 ns in the last column, against 33 to 70 for the map. That is the next thing to try in a gateway, on a quiet machine.

## Snapshots

Compressing a 4 MiB frame in one go would stop an edge's thread for tens of milliseconds, and a compressor for each connection has hundreds of kilobytes of tables. So an edge deflates 32 KiB in a turn,
resets one shared compressor for each slice, and ends the slice with a flush. The slices are one ordinary DEFLATE stream, which browsers, .NET and Python read without a further library.
Snapshots under 14 KiB are left alone. They fit in the first flight of packets, and a login wave would pay for each.

## Review

The runs in [rare-seals.md](rare-seals.md#review) also had steps at each form's limits, precisions that changed with each publish, and clients with 20 subscriptions. They found nothing. Three faults were found elsewhere:

| Fault | Remedy |
|---|---|
| The TypeScript client added a step to the point in the row. A program that altered that point, say to pass it to a move, shifted every later position of the row | The handle keeps its own copy |
| The TypeScript client held back heartbeats while it decompressed. A Node program that worked 10 ms in each turn of its event loop reconnected 14 times in 20 s, and never got a snapshot of 6 MB | A message that waits counts as a sign of life. That snapshot now takes 1.5 s, against 0.17 s without compression |
| The test of a snapshot at 64 kbit/s sent one byte repeated, so compression had taken its slowness away | Its bytes are random |
