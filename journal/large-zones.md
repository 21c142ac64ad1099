# A large zone stops nobody

## The problem

A node's zones share one thread, and its watchdog covers a turn for 500 ms. A new writer walked its whole zone in one turn, was deposed, and its successor did the same.
Two scripts of a model's review showed it. One `ctx.find` among three million rows stopped an empty zone for 11 s. With two million idle timers, one restart stopped the world for over 161 s.

Reading found these walks on the loop. The two scripts had met the first two.

| Walk | Now |
|---|---|
| Building an index by table, square or column | In slices. Only the runs that need it wait |
| Sorting the timers, skipping their idle runs, and looking at them again when the clock goes back | In slices |
| Summing and listing each owner's rows, and finding a large owner's rows | Every replica keeps them up |
| Finding the rows that need a migration, lie near a border or are in rooms | One survey, in slices |
| Listing a tick's rows | 4,096 at a time |
| Pruning pointers, call records, archives, exchanges and turns | In slices |
| Doubling a hash table | A segment is split |
| Copying or filtering the rows for a feed's snapshot | A segment at a time |
| Copying archives, exchanges and ordering entries for a checkpoint | They are shared, like the rows |
| Summing and decoding a replica's snapshot; freeing a writer's indexes or a replica | Another thread |

## The options

| Option | Result |
|---|---|
| Followers keep everything | Not built. A publish can add an index or a migration, and idle timers' stored times are stale, so slices would be needed as well. Every index would take its memory three times |
| Another thread builds from a frozen image | Not built. It needs a log of the changes meanwhile for each structure, and its work cannot be counted in a test |
| Slices only | Built first. Other zones paused for at most 0.27 s, but the large one for 3.0 to 7.3 s in six changes of writer. Alone, a new writer took 3.5 to 4.3 s of processor time: about 2.3 s for the owners of six million rows, and 1.1 s for the timers |
| Slices, and followers keep the owners | Chosen. The large zone stops for 1.1 to 3.2 s |

The last two differ only in who counts the owners, so the first is not kept as a patch.

Slices need a place to go on from in a map that changes. `CowMap` is therefore cut into segments by hash, and a walk's place is a hash. That also bounds the map's growth.
Each segment has its own overlay, so a checkpoint still [copies only what changes](freezing-a-shard.md). Each slice is sorted by itself, and the runs are merged into the tree.

Slices of pruning first rode on closings too, and a watched world was then slow to rest. A slice told other zones which pointers had expired, streams closed the first zone a second later to pass those receipts, and that closing pruned the next slice.
Seed 10 of the simulator's focus `large` and seed 35 of `owners` broke L1 that way. We first suspected the gateways, but their frames kept coming. A closing now prunes nothing.

## Measured

`testing/audit/large_zone.py`, with the `tuning` profile, on 32 virtual cores that other work overloaded. Data was in memory. Each run has eight changes of writer. Times are the longest gap between commits, in seconds.

| Load average | Its plain calls | Its calls of `ctx.find` | Other zones |
|---|---|---|---|
| About 80 | 1.87, 1.60, 3.15, 1.65, 1.98, 1.10, 1.23, 1.27 | 3.4 to 9.0 | 0.24, 0.30, 0.20, 0.92, 0.28, 0.09, 0.09, 0.73 |
| About 100 | The run did not end: see below | | |
| 400 to 650, with the final code | 2.34, 1.90, 2.39, 2.45, 2.01, 1.44, 1.49, 1.15 | 4.2 to 10.3 | 0.07 to 0.26 |
| 50 to 115, at `1621423a` | 1.45, 1.96, **3.44**, 1.27, 1.16, 1.35, 2.24, 1.69 | 3.5 to 7.9 | 0.08 to 0.20 |

The targets are 3 s and 0.5 s. No run met both throughout:

- The first had one stop of 3.15 s, and two pauses of other zones while a node came back. A profile of the second run showed no serving node's loop in one function for 0.12 s of processor time, apart from the kernel's zeroing of new pages. So we suspect the machine, and have not shown it.
- In the third, the large zone stopped for 5.07 s, and its searches for 15 s, **before any fault**. Its logs were not kept. The likely cause is that its writer was moved, perhaps twice, which begins the sorting and the index again. The directory does not know what moving such a writer costs.
- In the last, other zones kept their target, and the second of three crashes stopped the large zone for 3.44 s. That was not traced. Before any fault its longest gap was 0.04 s.

No run has had a quiet machine. One with priority and a single crash was cut off at a limit of four minutes, before it had printed anything, since making the rows takes about 150 s.

The servers took at most 7.2 GB in the run with slices only.

What ordinary zones pay, in instructions for a move without a script (callgrind on `shard_cost`, 300,000 calls). The later figures include the hooks for rooms.

| Players | Writer before | After | Follower before | After |
|---|--:|--:|--:|--:|
| 300 | 12,865 | 13,142 | 2,348 | 2,480 |
| 30,000 | 13,008 | 13,718 | 2,482 | 2,780 |

Of the follower's 298 more among 30,000, the segments cost 94, and the rest is the check for an owner and whatever rooms add.
By the sizes of the types, a follower holds 8 bytes for each owned row, about 30 once a row has left that owner, and about 100 for each owner.

## What we got wrong

- **Segments do not fill at random.** Consecutive keys hash so evenly that all segments reached their limit within a few hundred inserts, which was the doubling of one table again. The test that counts a turn's work found it: 43,008 entries with 20,000 trees, and 129,024 with 80,000. Each segment now has its own limit.
- **A snapshot that is decoded elsewhere can come too late.** On the starved machine that thread took 46 s. The leader keeps its log for a silent follower for 30 s, so the snapshot was fetched again, and the second run gave up. The follower now tells the leader that it is at work.
- **Segments are never joined,** so 100,000 deleted rooms left 7 MB. A map that is nearly empty becomes one table again.

## The age of call records

The age belonged to the writer, and needed two periods of ten minutes. A test with a failover every 5 s confirmed that nothing was ever forgotten.

| Option | Why not, or why |
|---|---|
| Take it from the records' births, or from the log's times | One clock that is an hour ahead would make every record old at once |
| Followers count too, in memory | A restart or a new replica loses it |
| Note it in the state, about once a second | Chosen. It adds about 35 bytes a second to a busy zone's log |

A new writer goes on from the note, and never subtracts another writer's reading from its own. The noted birth is at most the writer's clock, so one misdated call cannot vouch for later clocks.
Forgetting was never what keeps a call from running twice: a forgotten call is answered *unknown*.

## Not covered

- Wide searches. The snapshot for a neighbour and a shared table's new index were [sliced later](waiting-in-slices.md), with what waits.
- Work that grows with something that has a quota, or with the players online: counting dead letters at a failover, and the scan of leases each second.
- A call that needs an index waits 3 to 10 s after each change of writer in this zone. Followers of large zones could keep their indexes too.
- The zone could open before the timers' runs are merged, which would save about half of that wait.
