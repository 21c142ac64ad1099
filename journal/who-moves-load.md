# Who moves load between gateways

## The problem

With 400,000 players on 84 shared virtual machines, `b3fac761` collapsed. Of the calls 55% failed, a player was moved 24 times, and a gateway thread had 210 to 350 mirrors.
Each edge thread emptied any gateway that it found slow. The neighbours stood in, were swamped, and shed single clients to random threads, where each opened its own mirrors.
Resumes lengthened turns, so more gateways seemed slow. The directory heard of none of it, and left the empty gateways their zones.

The rule now is that only the directory moves load, and it moves zones. An edge acts alone only on a gateway that is dead, stranded, or slow to reach for that edge alone.

## The reproduction

One machine runs 18,000 players on 384 zones, with four nodes, three edges and eight gateways of two threads. Each thread is held to 0.15 cores with SIGSTOP.
For 35 s, three gateways get half of that and stall for 0.4 s in every 3 s, or one is killed, or all get half. The figures cover those 35 s and the next 20.
The three scenarios ran side by side on a quiet machine of 32 cores, three times, in turns with the old code. Calm threads have about 52 mirrors.

| Scenario | Code | Moves a player | Peak mirrors a thread | Frames a player-second afterwards |
|---|---|--:|--:|--:|
| Three slow | `b3fac761` | 33, 29, 28 | 218, 166, 245 | 0.1, 0.1, 0.1 |
| | First version | 1.6, 1.3, 1.4 | 86, 69, 98 | 5.0, 5.0, 5.1 |
| One killed | `b3fac761` | 2.6, 2.1, 1.8 | 97, 68, 88 | 4.3, 4.4, 4.7 |
| | First version | 0.6, 0.9, 0.6 | 77, 83, 78 | 4.9, 4.8, 4.9 |
| All slow | `b3fac761` | 39, 28, 33 | 215, 267, 323 | 0.1, 0.2, 0.1 |
| | First version | 0.2, 0.2, 0.2 | 58, 58, 60 | 5.5, 5.3, 5.6 |

The first version had all four steps below, but chose standbys and steps by load alone. It missed the bound of 1.6 times the calm mirrors in three of its nine runs.

## Each step's own gain

The product's steps were measured only together. A throw-away prototype had a switch for each, and these are its single runs with three slow gateways, on a shared machine.

| Prototype | Peak mirrors a thread | Moves a player | Frames a player-second afterwards |
|---|--:|--:|--:|
| The old rules | 171, 104 | 5.4, 4.5 | 0.6, 5.2 |
| Only no shedding | 161 | 21.7 | 0.1 |
| Only no emptying | 73 | 2.1 | 4.6 |
| All four steps | 73, 69 | 1.8, 1.6 | 6.5, 6.3 |

So the end of emptying is what ends the collapse, and the end of shedding alone makes it worse. Shares by speed give the slow gateways' players their frames back.
Standbys show when a gateway is killed, where they cut the moves by two thirds.

## 1. Silence, and slow links

An edge probes the hub of a process whose threads have been silent for 150 ms, and the hub answers at once. Regular heartbeats would cost idle packets and a timer, and would not show that the process hears the edge.
A silent process is left after 300 ms, or 800 ms after a false alarm, as before. A silent thread of a live process is left after 1.2 s. The prototype's 3 s would have outlasted a player's `EDGE_HOLD` of 2 s.
Until then the thread keeps its region, so that no standby mirrors it for one long turn.

Edges tell each gateway how long they wait for it, and it reports the median to the directory. Only the gateway can see that one edge waits far longer than the others, so it tells that edge.
The edge then leaves it after 2 s, if its other links are quick and it is not busy itself. It leaves only one process in this way, since each costs the standbys mirrors.

## 2. No shedding where there are regions

A small world keeps shedding. It has no zones to move and no mirrors to scatter, and a shed client misses nothing where a reset one misses events.

## 3. Capacities, costs and steps

A thread reports its time at work by the clock, and the work that it has counted. Their ratio is its machine's speed. The old cost of a client mixed that up with what its zones cost, so it had to be clamped to 0.75 to 1.4.
The closer evening of full gateways, whose gain [was never shown](regions.md#gateways-are-not-alike), is deleted with it.

- A thread with few clients seems slow for its overhead, and would never get its share back. So a capacity falls only while its process is busier than usual, and spare time raises it whatever its speed seems to be.
- A floor of a fifth would leave players on a gateway whose link is 120 ms slow. So a lag halves a capacity, and one that load cannot explain empties the gateway. That needs room on the others, so even overload moves nobody.
- Plans are made on a goal, and the map follows it by 5% of the clients a second. Capping the plan itself would have ruled out a fresh cut.
  A new writer of the directory loses the goal and the capacities. It measures again within seconds, but may keep ragged regions until the next cut.
- **Failed:** ordering the moves by the difference of loads. In the planner's test a festival's zone then went whole to threads that had yet to give up their own, which reached 1.5 times the mean.
  Moves are now ranked by the sum of squares, and a zone that is too large for one step moves in parts.

## 4. Standbys

A standby is a share of weight 0, so stored maps are unchanged. The directory deals each process's tiles of 2 by 2 zones over the others by their loads, and gives a crowded zone several standbys.
A hash, as in the prototype, cannot balance 33 tiles over 42 threads. The gateway tells the edge each client's standby, so edges still need neither regions nor zones.

After a failure the dead gateway's shares stay on the map until steps replace them, so its clients move once more, and only when their new gateway has room.
With 45 threads, 2,000 zones, towns and a festival, the planner's test loses each of 15 processes in turn. No thread gains over a quarter of the mean load.

## The peak of mirrors

**A wrong guess:** that half-made plans caused the first version's peaks. In a model of the reproduction on the planner alone, shifting raised the mirrors from 46 to at most 50.
Ranking moves by their mirrors as well took that to 47, and the peak after a kill from 63 to 60.

The peaks were the standbys'. Dealt by load alone, each tile cost up to 16 new mirrors. The directory now prefers a thread that has some of them, within half a piece of its equal part.
With both changes, the peak after a kill fell from 77, 83 and 78 to 72, 71 and 71.

Three of six runs with slow gateways still missed, with 83 to 85. In each of those, and in no other, two gateways were given up for their first stalls, which followed each other directly.
An edge became wary only once the first was usable again, which took its threads several hundred milliseconds. It now does so when the hub answers.

## The result

All nine runs of the final code held every bound. They were made as above, but not in turns with the old code.

| Scenario | Moves a player | Peak mirrors a thread | Frames a player-second afterwards |
|---|--:|--:|--:|
| Three slow | 1.9, 1.2, 2.1 | 80, 66, 69 | 4.3, 5.1, 4.7 |
| One killed | 0.6, 0.5, 0.6 | 73, 70, 71 | 4.7, 4.7, 4.9 |
| All slow | 0.3, 0.2, 0.2 | 58, 57, 57 | 5.0, 5.3, 5.6 |

A slow gateway began to lose zones after 5 to 16 s. That is later than the rules' 4 s, probably because it must first be busier than the others, which nearly fill their quotas too.
In two of the three runs, slow gateways got their shares back while they were still slow, and began to lose them again. A process on a quota looks fast once it is relieved, so only such a trial can tell.
The doubling rest bounds how often that happens. Smaller rises might make it cheaper, and have not been tried.

## In the simulator

The simulator had at most three gateways and a handful of clients, so no seed could have found the collapse. `--focus slow-hosts` has eight gateways, two edges, 48 zones and 96 clients.
All of a gateway's work takes 280 times as long, so each client stands for a crowd. For 18 s three hosts are three times slower still, and stall for 0.4 s in every 3 s. These are seeds 1 and 2, from then to the end.

| Rules | Moves a client | All mirrors at the end | Frames in the last 6 s |
|---|--:|--:|--:|
| Today's | 1.4, 1.5 | 116, 119 | 1,853, 1,867 |
| Only shedding planted | 1.7, 1.9 | 124, 115 | 1,810, 1,841 |
| Only emptying planted | 34, 37 | 344, 346 | 60, 56 |

That is what real processes showed: shedding alone does little harm, and a collapse outlasts its cause. So both rules are one planted bug, and the run fails beyond 3 moves a client or 1.6 times the mirrors.
The planted emptying is harsher than the old rule, which excused a thread that used much processor time. With work 400 times as long it collapses before any host is slow, and with 200 it did so in one seed of two.

## Three regressions

An independent tester (a model) found these on real processes.

- **Clients stayed on a stranded gateway** if their edge also had a slow link to the only other one. Both were avoided, so they ranked alike, although only one could commit. An avoided gateway that is stranded now ranks last.
- **`--steer off` unbalanced worlds of over 16 zones.** A gateway's weight was its largest share. That is its capacity in a small world, but in a large one it can be a sliver of a crowded zone.
  There, any owner of a zone now has the whole weight, and an emptied gateway still has none. So without steering, a slow gateway of a large world gets a full share of the clients until it is emptied.
- **One stuttering thread of a live process is never left.** That has [since been fixed](bugs/storm-3-stuttering-thread-keeps-its-players.md).
