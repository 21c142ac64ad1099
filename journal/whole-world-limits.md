# Why 400,000 players overloaded their gateways

## The problem

`2365242c` ran the whole world for 150 s on 84 machines ([the report](reports/groups-400k.txt)). It had 22 gateways of six threads, 32 edges and 90 nodes. The writer of the festival lost power at 80 s, and gateway 16 at 105 s.
11.7% of calls failed, and the towns' p99 was 18 s before any fault. There were 62,280 resets and 4.6 moves a player, and L1 and S5 were broken. Yet gateways used only 87 of their 132 cores.

This entry comes from that one run's records and from reading the code. **Nothing here has been reproduced, and no fix has been tried.**
The records have cores, memory, calls and latencies over time, and each process's counters at the end. They have nothing by thread, and no capacities, plans or regions. Each claim is marked as seen, read in the code, or inferred.

## In short

1. Some gateways were overloaded from the first seconds, most likely those of the towns. The faults only made that worse.
2. The directory is never told that frames are late. It emptied and refilled the five gateways with the worst hosts, and left the overloaded ones full.
3. One slow sweep keeps all of its thread's unused mirrors alive. Together with the moves, that probably made the overload feed itself.
4. The resets were those of late streams, which are cut by design.
5. No wrong answer was found. No stream is shown to be stuck for good, but one seems to have had nothing for over 70 s, and a bug is not ruled out.

## What went wrong first

**Seen:** 23,000 calls a second failed from the third second on. The p99 of views was 3.5 s from 1 to 2 s.

| Seconds | Calls that did not commit | Towns' p99, s | Country's p99, s | Festival's p99, s |
|---|--:|--:|--:|--:|
| 0 to 30 | 4.2% | | | |
| 30 to 80 | 5.7% | 10, rising to 51 | 1.4 to 5.2, and 22 to 25 from 65 s | 0.5 to 2.2 |
| 80 to 105 | 11.2% | 42 to 51 | 11 to 29 | 11 to 25 |
| 105 to 150 | 19.3% | 35 to 41, and unfinished from 120 s | 6 to 20, and unfinished from 140 s | 24, falling to 3 |

The p99s are those of slices of 5 s. The median stayed between 218 and 537 ms, so the harm was to a minority.

**Seen:** the refusals were the gateways' own. They counted 10.98 million, and nodes declined only 0.42 million for a full queue. Acknowledgements had a p99 of 0.85 s.
Nodes, edges and the network made the median slow, but do not explain waits of tens of seconds.

These are the gateways' counters since their start, with their gauges at 150 s. *Round* is `zonedb_gateway_tick_seconds`, which is the slowest sweep of any thread. *Cost* is the time in turns over the counted work.

| Gateway | Cores, 30 to 80 s | Stolen, of 8 | Clients | Refusals, millions | Resets | Mirrored, millions | Mirrors: region, far | Round, s | Cost |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 11 | 5.1 to 5.3 | 0.23 | 26,097 | 2.7 | 15,728 | 56.6 | 115, 758 | 51.8 | 4.0 |
| 15 | 4.2 to 4.7 | 0.20 | 18,159 | 1.5 | 15,046 | 41.6 | 64, 102 | 5.7 | 3.0 |
| 18 | 4.0 to 4.7 | 0.42 | 16,278 | 1.2 | 233 | 31.3 | 68, 127 | 4.3 | 2.9 |
| 4 | 3.5 to 4.7 | 0.31 | 24,457 | 1.1 | 288 | 35.9 | 123, 902 | 33.4 | 2.5 |
| 12 | 4.2 to 4.9 | 0.11 | 19,802 | 0.63 | 5,389 | 43.9 | 68, 71 | 0.09 | 3.0 |
| 8 | 4.4 to 5.6 | 0.44 | 14,713 | 0.57 | 5,794 | 52.7 | 15, 11 | 0.16 | 3.6 |
| 20 | 3.5 to 4.9 | 0.32 | 23,629 | 0.25 | 13,103 | 17.6 | 19, 9 | 0.19 | 2.9 |
| 5 | 2.9 to 4.3 | 0.66 | 22,715 | 0.18 | 2,101 | 27.6 | 161, 427 | 12.0 | 2.6 |
| 17 | 3.4 to 4.1 | 0.68 | 14,444 | 0.32 | 0 | 26.6 | 59, 61 | 0.09 | 2.9 |
| 1 | 0.9 to 3.8 | 1.61 | 11,918 | 0.31 | 1 | 19.6 | 82, 184 | 2.9 | 4.2 |
| 2 | 0.7 to 3.1 | 2.33 | 8,168 | 0.10 | 0 | 14.0 | 60, 131 | 3.0 | 5.0 |
| 13 | 0.9 to 3.1 | 1.92 | 35,380 | 0.26 | 0 | 21.2 | 223, 372 | 11.6 | 3.3 |
| 21 | 2.9 to 4.4 | 1.32 | 0 | 0.48 | 18 | 22.4 | 0, 0 | 0.07 | 4.3 |
| 22 | 0.5 to 2.3 | 3.21 | 31,355 | 0.11 | 0 | 16.2 | 231, 250 | 3.3 | 3.5 |

At the end 68 of 126 threads called themselves full, and 15 of 21 gateways had a round of over 2.8 s. Among 120,000 players the longest was 0.11 s.

**Inferred:** gateways 8, 11, 12 and 15 served the towns. They mirrored the most, their memory grew among the fastest, and about 37,000 of the resets were the towns'. Gateway 8 took 4.8 to 5.6 cores from 0 to 75 s, and gateway 11 took over 5 from 30 s to the end.
Gateway 20 had most of the festival: it took 1.4 million calls for 28 million frames, and jumped to 5.5 cores at 80 s.

**The runs of 120,000 could not have shown this.** `--scale 0.3` keeps the 2,000 zones, so it also thins every crowd. A town's zone had 750 of its players then, and 2,500 now. The clients of a thread hardly differed, at 3,330 and 3,030.

**Two thirds busy is a mean of full and emptied gateways.** Hosts also stole 11.6% of all processor time. Without the five worst gateways, a thread has 3,900 clients.

## Why the directory did not help

**Read in the code:**

- A thread's `Pace` has its time at work, its counted work and two delays of its links. It has nothing on late frames, refusals or resets.
- A late thread still answers its edges at once, because its lanes are interrupted. On gateway 11, 99.5% of turns took under 33 ms. So it does not seem to lag.
- A process is judged by its *quickest* thread, and `threads.rs` leaves alone a thread that lags for its crowd. Being busy lowers no capacity unless the process also seems slow.
- So only zones' costs can relieve a town, and `loads.rs` takes them from the work that was *done*. A starved crowd gets fewer frames, and its refused calls make no changes. **It looks cheaper the worse it is served.**
- A client counts for at most three ordinary ones. The work of a mirror is charged to its own zone, and a report lists only zones in which the thread has clients. So border and far mirrors are in no zone's cost.

**Seen:** gateways 1, 2, 13, 21 and 22 fell to a core or so, and each did that once or twice. They are exactly the five whose hosts stole the most. Gateway 21 took one core with no clients, so that is the level of an emptied gateway.

| Gateway | Nearly empty, in seconds |
|--:|---|
| 1 | 0 to 10, and 25 to 35 |
| 2 | 15 to 30, and 50 to 80 |
| 13 | 40 to 55 |
| 21 | 125 to 150, after a dip at 15 |
| 22 | 40 to 80, and 90 to 105 |

Gateways 13 and 22 ended with more clients than any other, on two of the three worst hosts.

**Seen:** edges made 3.07 million hand-overs and 92,441 failovers, where the lost gateway had 32,577 clients. About 1.3 million moves came before 30 s, and 11,000 a second from then to the first fault.
Only 2,800 players a second crossed any zone's border. Gateways fetched 161,334 pictures, or 80 for each zone.

**Inferred:** most moves followed changes of capacity. Each change calls for a new plan at once, which passes load along chains of regions, or cuts the one curve afresh and so shifts every region.
A relieved host seems well, is refilled after its rest, and lags again. With five such hosts the map was seldom still.

**Seen, and not explained:** from 99 to 103 s, *before* the loss of gateway 16, failed calls rose from 52,000 to 189,000 a second. Gateways 4, 15, 16, 18 and 21 all rose to over 5 cores. That would fit a fresh cut.
`a36d13f7` would not have prevented one then, since it concerns only the growth that a loss seemed to cause.

## Why it did not recover

**Read in the code:** `Feeds::upkeep` keeps an unused mirror for twice the round and a second more, since streams say what they want once a round. That round is `Scheduler::round`, the slowest sweep of *any* crowd.
So one crowd with a round of 52 s keeps every mirror of its thread for 105 s, and all their transactions are applied. The budget of 32 far mirrors only delays new ones. It drops none that still lingers, and it does not limit those that a new map makes far.

**Seen:** far mirrors go with the round.

| Round, s | Gateways | Far mirrors of each |
|---|--:|--:|
| Under 0.2, with clients | 5 | 9 to 71 |
| 2.8 to 5.8 | 11 | 93 to 250 |
| 11 to 12 | 2 | 372 and 427 |
| 33 and 52 | 2 | 902 and 758 |

They were 4,345 of 9,400 mirrors, against 8% among 120,000 players. Gateway 11 had filled its budget of 6 GiB of history, and cut mirrors 1,272 times.

**Inferred:** this is a loop. A moving region leaves mirrors behind, their upkeep takes time from the sweeps, and a longer round keeps them longer. The table alone cannot say which is the cause.

**Read in the code:** a late client is also hard to move. `leave_if_overdue` keeps one with a costly backlog until it has caught up or been reset. One that has resumed may lose 30 s before that reset, in place of 5 s, and each move starts that allowance again.
A reset stream is then in no zone until it finds its player, so meanwhile it is neither handed over nor reported as load. All that time it needs mirrors outside the region.

## The resets

**Seen:** all were `Expired`. Gateways counted 60,702 resets and 64,701 late streams, and the two counts agree on each gateway. With regions, a stream counts as late only where `cut_if_late` resets it. So missing history explains few of them, if any.
Gateways 8, 11, 12, 15 and 20 made 91%. After the warm-up the festival had 18,159, the country 2,958 and the viewers 767. The other 36,768 were the towns', but for those of 310 mobile players and performers.

**Inferred:** these are crowds that got too small a share of their threads. A crowd weighs as much as its clients, whatever they cost, and its snapshots come out of the same share.
`cb91104a` gives a starved crowd eight times the weight, but only if it tries fewer than 1,000 calls a second on that thread. That covers the festival, and **not a town's zone with more than about 500 clients on the thread.**

## The copies of each transaction

**Seen:** 5.3 before the faults and 6.0 in all, against 2.5 and 2.8 among 120,000 players. This split is an estimate from the workload and the code.

| Part | Copies | Why |
|---|--:|---|
| The country | 2.0 | 86% of transactions. At the end there were 1,989 mirrors of regions and 2,577 of borders, or 2.3 for each zone |
| The towns | about 1.7 | 14% of transactions. If 30 threads share their 20 zones and each mirrors eight, each zone has twelve mirrors |
| The stage | about 1.0 | Every thread has viewers, and so mirrors the festival's zone: 132 times 5,500 transactions a second |
| Far mirrors and standbys' | about 0.6 | The remainder |

The counter goes by positions, so it includes transactions that a filter has blanked. The stage's copy is therefore probably cheap. Most of the 5.3 is geometry, since each thread has mirrors of its own, and is not a fault of this run.

## Was anything more than late?

**Only L1 and S5 were reported broken, and every listed case can be lateness.** The checker covered 112 million transactions and 109 million calls, but the frames of only 210 bots. Every bot checks its own stream, and they reported only L1, 34,915 times.

- **L1** promises catching up once overload has ended. The bench waits 5 s after the load, and some rounds took far longer than that. So the run does not show whether the cluster would have recovered.
- **S5:** the report keeps only ten violations of a promise. All ten are of the check at the end of a run, that a frontier has passed its own writes. Those clients were 74 to 2,206 positions short, which is up to about 7 s of such a zone.
  All stood in one small area, around zones 288 to 389, and three had stopped at exactly `337@45509`. That fits one late thread. Any further violations of S5 are unknown.
- **The positions in "its stream never caught up" mislead.** `774@11196` and `1525@334697` look like streams that stopped 100 s earlier. But the bench prints `Bot::noted`, which it updates only when the *set* of shards changes. That is a bug of the bench.
- At the end no shard was stalled, no link had dropped a message, and two connections were stalled.

**Two signs remain open.**

- From 78 s to about 105 s, views go unfinished at 160 to 250 a second, apart from a dip at the first fault, and then ever more do. The first were in zone 514, a town. That is about what one watcher there sees, so **one stream seems to have had nothing from 78 s to the end.**
  Other streams of the towns came back after 40 to 50 s, so this may be the tail of the same starvation. But the rules above should have reset it within about 30 s, and the records cannot say whether it then waited for its snapshot or for nothing.
- The longest wait of a mobile player ran from 21 s to 153 s. Their links stall for 80 s, and both runs of 120,000 had at most 83 s.

## The fixes to try

Fixes 1, 4 and 5 have [since been made](overloaded-threads.md). They are in order of expected gain for the work. Paths are under `crates/` unless they begin with `testing/`.

Several need **a small world at full density**, which `--scale` cannot give. Copy `workloads/whole_world.toml` with a grid of 10 by 8 and its rows cut in proportion. Give it 12,000 players in the country, 5,000 in two zones of town, and three gateways of two threads.
That keeps the players of a zone and of a thread, and should fit one machine of 32 cores.

| | Fix | Files | Reproduction |
|--:|---|---|---|
| 1 | Do not let one sweep keep all mirrors. Keep a mirror for the round of the sweeps that read it, or count its readers. Have streams keep their mirrors in `tend_between_turns`, so that the linger can be bounded | `gateway/src/feeds/mod.rs`, `gateway/src/gateway.rs`, `gateway/src/gateway/serving.rs` | In `feeds/budget_tests.rs`, want 200 far mirrors once, and call `upkeep` with a round of 30 s. They should stay for 61 s today. Then starve a crowd in `tests/gateway/bystanders.rs` while the region moves, and count mirrors |
| 2 | Tell the directory of demand. Report each thread's round and refusals, scale a late zone's work by the frames and calls that it was denied, and charge border mirrors to the zones that need them. Then see whether `DEAREST` binds | `format/src/map/`, `Gateway::report`, `directory/src/regions/{loads,threads,capacities}.rs` | In `directory/tests/plans/stage.rs`, cap a thread's reported work at one core, and give towns four times the cost. Expect the towns' threads to stay full. Then run the small world |
| 3 | Move fewer clients for a slow host. Refill it in small steps, empty it only if the others' *frames* are prompt, and make no fresh cut while threads are full. Try the lull of [needless-moves.md](needless-moves.md) too | `directory/src/capacity.rs`, `directory/src/regions/{capacities,mod}.rs` | The same stage with 22 processes of six threads, of which five lag whenever they are over half busy. Count moves a player in 50 s, against the 1.4 here |
| 4 | Bound a crowd's round, also when it makes many calls. Weigh it by its cost, and give a reset stream's snapshot a deadline. This is near to bug crowd-1 | `gateway/src/scheduler/{crowds,mod}.rs` | In `bystanders.rs`, put 1,500 clients with the nearest 100 and two calls a second on a slow thread, with 1,500 bystanders. Assert the longest gap between any client's frames. Add a crowd that has shrunk to a few clients, whose share is then tiny |
| 5 | Let a late client leave. Reset one with a costly backlog at its *new* gateway, keep a reset stream's zone, and do not renew the 30 s with each move | `gateway/src/connection/{steering,lateness,mod}.rs` | In `tests/gateway/steering.rs`, move the zone of a starved crowd, and time the last client's leaving |
| 6 | Make the towns cheaper: share mirrors among a process's threads, or keep each town's zone on fewer threads | `gateway/src/{hub,feeds}/`, `directory/src/regions/territory/` | Profile the small world first. Groups averaged 2.6 frames, and time in turns was 2.5 to 5 times the counted work, against 1.5 to 2.1 among 120,000 |

**Before another large run, mend the records,** which is cheap and would settle most of what is inferred here.

- Print the true frontier in `testing/bench/src/bots/witness.rs`, with the time of the bot's last news. Count the violations by kind.
- Sample each thread's round, refusals, resets and mirrors by the second. Log each change of capacity, and each plan's kind and the clients that it moves.
- Log the state and the wait of any stream that has had no frame for 30 s.
- When L1 is broken, keep the verdict, but watch for two more minutes without load. That tells a stuck stream from a late one. Try it first on the small world with too few gateways.

## Wrong guesses

- That the positions in L1's lines proved streams stuck for 100 s. They are stale, as above.
- That a round of 52 s was a gauge left behind by an emptied sweep. By the code, such a sweep makes a last short round, which resets it.
- That the budget for history caused the resets. Only gateways 8 and 11 ever cut history, and late streams account for the resets there too.
