# Finding the changes that a client should see

## The problem

A frame is [pulled from history](frames.md), so each stream has to find its few changes among all of its zones'. The first
version ran over a 24-byte *mark* for every change. I had reckoned on 1 ns a mark, and so on a fiftieth of a core in the worst
workload. Both halves of that were wrong.

The runs below are of `storm.toml` at full scale, one each, on a 32-core machine that was **busy with other work** (load average
30 to 70). They show the shape, and are not the figures to quote: those are in [docs/performance.md](../docs/performance.md).

## What we tried

| | Commit | Share of a gateway in finding changes | Calls refused | `view_ms` p99, whole run |
|---|---|--:|--:|--:|
| Scan the marks | `3f609a2` | not profiled | 19% | 6,922 ms, and **L1 broken** |
| Scan them without branches, 64 to a word | `27f0afc` | 52%, at the worst | 11% | 3,248 ms |
| A bitmap index | `b5fca56` | under 3%, in the steady phase | 4.7% | 1,225 ms |
| And [no frames for unread sockets](overload.md) | `020af2c` | 8%, during a wave of resumes | 0.8% | 1,050 ms |

A mark cost 2.4 ns even without branches, each stream scanned three times (its view, the stage, and its own row), and after the
second wave of resumes each gateway had 8,400 connections: 210 million marks a second. Worse, that work is owed whatever the
tick. A gateway that falls behind saves socket writes by sending fewer, longer frames, but it saves no scanning, so it never
catches up. That is what broke L1.

## The index

For each 64 changes there is a word for each table, each of 32 columns and 32 rows of the zone, and each of 32 shares of the
keys. A stream ANDs a few words and opens only the changes whose bits are left. It costs 13 bytes and six ORs a change.

Lists of changes for each cell were the obvious design, and I did not build them. A change that moves is in two cells, so
the lists would have to be merged and cleared of repeats for every frame, and trimmed one by one. Bits come out in log order, once.

It is not quite "in proportion to those who see it": every watcher of a zone still pays some nanoseconds for each 64 changes.
A filter on a column is not indexed at all, so a query for "the wounded in this city" looks at each change in the city.

## The nearest K

A stream keeps no rows, only the distance and key of its K-th. It counts again only if its centre moved, a row came or went, or
the K-th itself changed, and it starts that search an eighth beyond the old reach. In `festival.toml` that is 7% of a gateway,
and the rows that enter and leave 2.4%, against 60% in the kernel.

The textbook way, a heap of the K nearest so far, was built in `b899e63`. Ours counts the rows that are surely inside, and sorts only the ring
around the old reach. Three alternate runs of each on a busy machine, `festival.toml` at scale 0.4 on 4 gateways, cut to 14 s. The kernel's work
for a frame is the same either way, so our own code's share says more than the latencies do.

| | Our own code's share of a gateway | Frames a second | The crowd's view p50 |
|---|---|---|---|
| **Count, and sort the ring** | 30.5, 30.7, 30.4% | 180,000, 175,000, 187,000 | 27, 35, 25 |
| A heap | 33.4, 33.7, 33.1% | 177,000, 173,000, 179,000 | 27, 30, 27 |

A small gain. Keeping each client's K rows from frame to frame was not built: a token would have to carry them.

## Encoding once

An update is encoded when it is mirrored, and copied into each frame. Clients with the same fixed query and the same frontier
share a whole section. In `raid.toml`, 150 million deliveries a second, all of a gateway's own code is 17% of its time.

Against that, `b899e63` can encode every change for each client. Three alternate runs of each, on the same busy machine:

| | `raid.toml`, scale 0.2, 2 gateways: our own code's share | Raiders' view p99 | `world.toml`, scale 0.3, 4 gateways: our own code's share |
|---|---|---|---|
| **Encoded once** | 16, 16, 16% | 54, 55, 52 | 36, 36, 36% |
| For each client | 34, 32, 34% | 75, 62, 80 | 36, 36, 36% |

So it matters where many see the same change, and **not at all** where some twenty do, which I had not expected.

Frames put together from ready-made chunks for each cell were not built, and that result says why they would not pay in the open country.
They could not be used as they are in any case. A view is a circle, so the cells on its edge must be filtered row by row, and a shard's changes
must come in log order, not cell by cell.
