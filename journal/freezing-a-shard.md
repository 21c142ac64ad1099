# Freezing a shard for a checkpoint

## The problem

A checkpoint is encoded on another thread, from a copy of the shard. Every replica made that copy on its loop, at 55 to 75 ns a row, so a zone of 1.5M rows stopped its node for 0.1 s.

## The options

Only the last was built. The others' figures are estimates from the cost of a row.

| Option | Why not, or why |
|---|---|
| A persistent trie | Each lookup follows several pointers, in every zone and at all times |
| Pages of about 1,000 rows, copied when first written | Hashing spreads the busy rows over all pages. The next pass of a tick would copy the whole zone, in a few turns |
| Encode on the loop in slices | It moves 0.5 s of work onto the loop, and still needs the old value of each row that changes |
| Share the table, and write to an overlay meanwhile | Chosen, as `CowMap`. The work grows with the writes during a checkpoint, and not with the rows |

A map of under 4,096 entries stays one plain table and is copied, so an ordinary zone pays a predictable branch. Once the image is dropped, each write moves two entries back, so the end has no pause either.
The rows, trails, pointers, timers, leases, records of calls and claims of keys are such maps.

## Measured

The machine was overloaded by other work, which accounts for a p99 of 10 to 20 ms in any zone.

| | Before | After |
|---|--:|--:|
| Freezing 30,000 players with their records of calls, in `shard_cost` | 2.5 to 7.2 ms | 6 µs |
| The same for 1.5M | Not run | 6 µs |
| A move among 300 players, without a script: the writer's and a follower's least time in five runs | 2.74 and 0.41 µs | 2.74 and 0.42 µs |
| The same among 30,000, where runs differed by over half | 2.94 and 1.03 µs | 3.33 and 1.06 µs |
| A zone of 1.5M rows and 1,500 moving monsters, on three nodes with their data in memory, through two or three checkpoints each: p99 of a call | 35 ms | 20 and 13 ms |
| Its slowest call | 179 ms | 28 and 32 ms |

The target is 20 ms for the slowest call. Zones with no checkpoint had calls of 15 to 35 ms on that machine, so it has yet to be shown on a quiet one.

## Not covered

Until [large zones](large-zones.md) were walked in slices, these took a time on the loop that grows with a zone's rows: a feed's snapshot, the doubling of the table, the first use of an index, and the scans that prune records of calls.
