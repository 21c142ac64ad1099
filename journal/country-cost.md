# What a gateway costs in the country

## The problem

Three quarters of the whole world's players are in the country: 150 to a zone, among 8,900 props. The aim was 55 µs a player-second at 13 frames a second.
Among 400,000 players a gateway took 217, and on one busy machine 170 to 210. A replay of the same inputs took about 45.

**The aim was missed.** A live gateway now takes about 140 on that machine, at 13.7 frames a second, and 151 among 400,000 players.

## How it was measured

The live runs have only the country players of `slice.toml`: 9,000 in 60 zones, behind 9 to 48 edge threads, over TLS, with the checker on. They use plain release builds.
Every hardware thread of the machine was busy with other work, which about doubles all times. Each figure is of one run, and two runs of one build differed by up to 8%.
Instructions are callgrind's, over 2 s of one thread's tape.

## Where the time went

| Part | µs a player-second | What it does in that second | Limit |
|---|--:|---|--:|
| Hub: kernel | 38 | 1.1 writes, and about as many reads | 11 |
| Hub: the rest | 27 | 10 messages, and TLS for 2 kB | 4 |
| Frames | 25 | 14 frames, each touching about 20 lines that have left the cache | 5 |
| Mirrors | 14 | 3.6 transactions, each writing 300 bytes of new memory | 2 |
| Calls and answers | 14 | 2 of each | 2 |
| Sleeping and waking | 12 | 0.15 turns | 2 |
| Searches after a step | 12 | 1.6 steps, each testing 900 points and fetching 4 rows through six dependent misses | 2 |
| Visits, seals and drafts | 12 | 0.5, 1 and 0.15 | 3 |
| Judging changes, and windows | 13 | 1.5 groups | 3 |
| Copies, allocations and the rest | 19 | | |
| **All** | **186** | | **34** |

These are `perf` samples by function, with 48 edge threads, after the first two steps below.
The limits are estimates for a core of its own: 100 ns for a miss, with four under way at once where they are independent, 5 µs for a system call, and three instructions a nanosecond.

No function has a tenth. The core's 148,000 instructions alone take 33 to 45 µs, and the rest is the kernel, the hub, and caches that are cold at each turn.

## Each step by itself

| Step | Before and after | Cost |
|---|---|---|
| The hub wakes twice a beat, and not for each packet | Hub: 87 to 55 µs | 1.5 ms of each view |
| A feed's batches wait until their mirror is read | Workers: 124 to 118 µs, in the same pair of runs | None seen |
| A beat of 4 ms in place of 2 | 190 to 154 µs, of which 20 are the workers' | 4.4 ms of each view. So the beat doubles only as the thread or its edges fill |
| Sealed frames travel as they were written, and short packets share a buffer | 159,600 to 156,200 instructions, together with a change to the nearest K | |
| A circle's changes are judged by points, with ops that the group shares. A step's rows are looked up once | 156,200 to 147,800 instructions | Rows leave before any enters, in 18 of 70,876 frames |
| A stream shares its sources' dependencies with their mirrors | About 15% of a gateway's samples among 400,000 players. Nothing in 60 zones | |
| No search for a row whose shard answers for others | 3% of a node's samples in that run were such searches | |
| A gateway's own edge rests without clients. Buckets and plans are fetched ahead | Not measured by themselves. Each was 1 or 2% of that run's samples | |

The last three rows give what the work took before. The last two have not run at that size.

Among 400,000 players, a gateway took 232 µs at `11148619`, which has the first two steps, and 151 at `5ce9f490`, which has the first six. Frames before the faults rose from 9.4 to 13.0 a second.
That includes the towns, and other work on crowds and on moves landed in between. `partition_point` and `Frontier::raise` had left the profile's first 30 functions.

With two threads of 4,500 players, which had room and so kept the short beat, all steps together took a gateway from 169 to 141 µs. **All of that was the hub's.** The workers took 84 and 86.
Rooms and tracing came in between those builds, so the workers' gains may only have paid for them. The median view went from 46 to 51 ms, and the p99 from 85 to 91.

## What only the large run showed

`VecDeque::partition_point`, `Frontier::raise` and `memmove` led its profile, and the first two were next to absent on one machine.
A snapshot must pass what the shards of its client's answers had heard of others (S5). So whenever a client had sent a row or had resumed, it copied all of that zone's dependencies into its own list of answers.
Gifts make a zone depend on hundreds of the 2,000, and every later answer then searched that list.

We considered noting only the dependencies that rose during the call. A resumed stream cannot know when that was, so the list is shared instead (`stream/heard.rs`).

## The wait

"Oldest change to frame" is the round, by construction. Its median of 131 ms went with 7.9 frames a second.
A traced view of the country on one machine took 50 ms: 34 for the watcher's turn, 3.1 for other zones to close, and 13 for all the rest.
Among 400,000 players the typical view waited 54 ms for its turn and 23 for other zones, which follows the slowest writer. So only a shorter round helps, and edges pay for each frame.

## Wrong guesses

- **That groups had two or three members.** That ratio counted the empty turns while clients connected. In play they had 4 to 9 on separate machines, and 9 to 12 on one.
- **That holding batches would halve the mirrors' cost.** It saves the misses of the feed's bookkeeping. Those of the row, its bucket and the new history remain.
- **Huge pages.** Replays with and without them, and without purging, differed by less than the machine's noise.

## Not done

- **A margin for searches.** A visit unparks a member every third step, so a list of rows near the edge would hardly be used twice. A group has 1.1 members that step, so there is nothing to share.
- Followed keys, limits and crossings stay with the general engine, which makes under 1% of the country's frames. So `steady.rs` remains.
- The simulator's usual ticks are too short for batches to be held. With that bound removed, 140 seeds passed, and 137 of them joined batches. `zonedb-sim --long-rounds` holds them in every seed.

## What stands in the way

1. **The hub's writes,** at about 25 µs each on this machine. Only longer pauses between them, or fewer edge processes for each gateway, make them fewer.
2. **The hub decodes and encodes every message.** Workers could do that themselves and pass runs of bytes, for an estimated 10 µs.
3. **New memory.** History grows by 30 to 100 MB a second until the retention is reached, and the first touches took 5% of the large run.
4. **The index of long-lived values** (`Lifetimes::add`, 2%) is kept for every change of a town, though only late streams read it.
5. **Copies of transactions.** A gateway of the country mirrored 8.5 for each player-second there, against 3.6 here.
