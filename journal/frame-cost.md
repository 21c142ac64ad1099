# Making frames cheap

**The problem.** The exact engine of [frame-definition.md](frame-definition.md) had never been profiled, and `world.toml`'s p99 had gone from 135 ms to about 200.
The targets for mirroring and frames were 20 µs a player-second in the country, 40 in the town and on the march, and 20 ns a delivered change in `action.toml`. **None is met.**

**How it was measured.** `cargo run --release -p zonedb-views --example frame_cost` replays real shards' logs through mirrors and streams in one process.
The 32-core machine had a load of 80 to 220 throughout, and one build's time varied by a factor of two between runs. So the builds of each row below ran at the same time, and
instructions were counted with callgrind. The times need repeating on a quiet machine.

| µs a player-second, in two runs | Before (`7e53e2e0`) | After | Ratio |
|---|--:|--:|--:|
| Country | 157, 174 | 47, 45 | 3.3, 3.8 |
| Town, nearest 100 | 337, 267 | 56, 85 | 6.0, 3.1 |
| March, nearest 30 | 245, 353 | 99, 91 | 2.5, 3.9 |
| Action's field, with 1,004 changes | 576, 626 | 201, 188 | 2.9, 3.3 |
| Action's battle, nearest 100, with 2,223 changes | 2,885, 3,511 | 277, 414 | 10.4, 8.5 |
| Country, 4 s and 32 s behind (one run) | 48, 64 | 58, 46 | 0.8, 1.4 |
| March, 4 s and 32 s behind (one run) | 344, 816 | 315, 367 | 1.1, 2.2 |

A client that catches up alone shares nothing, and has gained next to nothing here. Its gain at 32 s comes from shorter frames (`767b0964`).

"After" includes [the rare seal](rare-seals.md). It also takes each lane's least time, where "before" takes each round's, which favours it on a busy machine.
Giving ops their short forms comes on top: 17, 17, 12, 51 and 90 µs in the five live scenes.

## What was built

The changes were measured in two groups, and not one by one.

| Group | Changes | Gain |
|---|---|---|
| Sharing (`506009f5`) | A lane shares a merged window of an area's changes. Points are tested eight at a time (`fearless_simd`, chosen at run time). An update inside a walk's ring is copied. A query that nothing concerns gets no walk. A bucket has each row's age, and a row knows its slot. A nearest K keeps its band | Time: country 1.4, march 2.2, town 3.2 and battle 7.3 times less |
| Fixed costs | A draft's lists are used again. Shards merge without a heap. A move that crosses no edge is judged from its two points. A step within the same zones binds nothing anew | Instructions a frame, without the seal: country 15,300 to 13,400, battle 91,000 to 62,000 |

**The band.** The prototype searched once for each step of a centre. Here a row belongs to the band by its distance from where the centre was at the search.
The band then holds for as long as the K-th row's circle stays between its edges, and a step only sorts about 24 rows again. The band also lists the rows that enter and leave at the frame's end.
In the battle, searches are now 5% of the instructions. On the march a step is half of the reach, so most steps still search.
A band never reaches beyond the query's radius, since a mirror need not have rows out there.

## What went wrong

- **A wrong frame.** An update inside the ring was copied because the client holds every row there. It does not hold one that was in transit from a shard when that shard joined, or one that has moved there while the query hides positions.
  The oracle's 100 seeds and 100 of the simulator's passed. Other seeds and the bench's bots found it. A walk now judges every update once a change has left such a row in the result.
- **Stale windows.** Windows were dropped before each lane, which stopped being enough when queued turns came between lanes. A window now names its mirrors.
- Wider buckets made the field more than twice as slow. A scan counted whole buckets, so it cut an area into 256 strips that each read the same ones. It now counts the part that a strip covers.
- A window that was filled again from a walk's own step was of no use to the next stream. It now keeps its start when it is widened.
- Windows that were always wide enough for neighbours made an overloaded gateway later, since late streams share none. Filling a stream's own window up to the frame's end made a late marcher 1.6 to 1.8 times dearer than before. It now ends at the next step.
- A shifted oracle seed showed a false alarm of the checker: it missed that a column had dropped a row which was still followed as another column's holder.

## What is left

[Steady frames](steady-frames.md) went on from here.

The profile is flat, with no function over 4%. The target allows a country frame about 3,500 instructions. It took 14,500 when last counted:

| Beginning a draft, and its cut | Filling windows | The rest of the walks | Scans | The seal's checks | Other bookkeeping |
|--:|--:|--:|--:|--:|--:|
| 2,200 | 1,900 | 5,100 | 1,300 | 1,100 | 2,900 |

A frame whose changes are all copies could skip the draft, for an estimated 3,000. That was not built, because it would be a second frame-maker and would help little outside the country.
Nor is a stream's hot state one cache line: it is about 30, which are prefetched. A frame still allocates its list of sections, and a search its rows.
A frame of more changes than one window holds shares nothing with its neighbours.

## Review

A second reading of the fast paths, for joining shards, rows in transit, hidden columns, filters, ties and rounding, found no further wrong frame. The oracle's world is one row of zones, so it cannot test a view at a corner.
