# The faster gateways and edges on separate machines

## The questions

1. One machine has few links and no stolen time. With 77,000 players on 18 machines, do the growing window, the shorter tick and the hub's beat still gain, by turns with release 0.5?
2. How much of the tail is the bench's own bots? With bots on machines of their own, do clients leave a slow edge?
3. With 400,000 players, what are the view's p50 and p99, beside release 0.5 on the same hosts, and what then stands in the way?

**At full size the typical view is a tenth faster than in release 0.5, and the p99 is the same.** Both releases met a p50 of 130 ms and a p99 of 400 on these hosts, which withheld a third as much time as those of [the earlier runs](where-the-time-goes.md). So the step from 157 and 725 ms is mostly the hosts'.

All machines were shared virtual ones, whose traffic went through tunnels. The checker was on, and the same bots played both releases. Times are in milliseconds, and costs in µs a player-second.

## 400,000 players

These are all the runs, in their order, on the same 90 machines: 44 with three edge threads and bots, 16 with six gateway threads, and 30 with three nodes. That is 318 server cores. No host was replaced. All builds are guided by a profile.
The first is `whole_world.toml` shortened to 150 s, with its faults. The others are its first 75 s. The figures are from 30 to 75 s, but the failed calls, costs and stalls are of the whole run.

| | [`3c01658b` with the hub's beat](reports/beat-400k.txt) | Without the beat | [Release 0.5](reports/same-hosts-0.5-400k.txt) | With the beat again |
|---|--:|--:|--:|--:|
| Time stolen, and on the worst machine | 3.7%, 60% | 4.5%, 58% | 4.3%, 35% | 3.8%, 42% |
| **View p50** | **111** | 120 | **124** | **109** |
| **The country's p99** | **272** | 288 | **284** | **292** |
| The towns' p99 | 283 | 282 | 289 | 290 |
| The festival's p99 | 220 | 215 | 212 | 316 |
| All views' p50 and p99, less the bots' own delays | 107, 248 | 115, 272 | 120, 268 | 104, 274 |
| Calls that failed | 0.001% | 0.001% | Under 0.001% | Under 0.001% |
| Frames a player-second | 17.4 | 17.5 | 13.3 | 17.5 |
| The country's kbit/s, against a bound of 16 | 16.4 | 16.5 | 15.3 | 16.5 |
| Costs of edges, gateways and nodes | 270, 132, 120 | 272, 138, 121 | 235, 118, 120 | 270, 131, 121 |
| Streams that were told of a stall | 5,117, with faults | 742 | 6 | 565 |
| Promises broken | None | None | None | None |

- **The shorter tick takes 12 ms off the watcher's turn,** and gives 3 back on the way to the bot. It costs edges 15% and gateways 11% more time, and **the country now misses its bound on bytes** by 3%.
- **The hub's beat** seems to gain 10 ms of the median and 5% of a gateway. But half of that difference is in the nodes' phases, and the two runs with it had less stolen. So we credit it with 3 to 5 ms.
- The build without the beat used the other's profile, which does not cover the few functions that differ.
- Through the faults, the slowest of 50,000 resumes took 1.0 s, and nobody was reset. The country's p99.9 at the loss of a gateway was 1.3 s, against a bound of 0.8.
- **Far more streams were told of stalls than in release 0.5,** with and without the beat. The worst hosts were worse in those runs, but the same shows below. [One cause](bugs/x-stalls-in-calm-play.md) has since been found and fixed.

### The table

This is the first run before its faults, from 44,545 traced views. The limit is [counted as before](where-the-time-goes.md#the-table). With 132 edge cores the turn's would be 2 ms lower.

| Phase | Limit | Typical view | In release 0.5 | Slowest 1% | Mean at the median server | At 90% | At the last |
|---|--:|--:|--:|--:|--:|--:|--:|
| Bot to its gateway thread | 2.5 | 12.5 | 11.4 | 14.2 | 12.5 | 16.0 | 18.3 |
| Gateway to the writer | 2.5 | 7.5 | 7.8 | 9.9 | 7.4 | 9.8 | 29.9 |
| Wait to be run | 5 | 12.5 | 13.6 | 19.6 | 12.0 | 18.4 | 43.8 |
| Run and commit | 7 | 15.8 | 17.4 | 21.7 | 14.9 | 25.0 | 45.9 |
| Feed to the watcher's thread | 2.5 | 10.0 | 9.5 | 13.2 | 9.8 | 13.8 | 16.2 |
| Wait for other zones to close | 0 | 6.8 | 6.3 | 11.0 | 4.3 | 11.8 | 35.2 |
| Wait for the watcher to move | 0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.1 |
| Wait for the watcher's turn | 20, or 39 for the slowest | 27.9 | 40.1 | **134.6** | 28.6 | 30.4 | 33.0 |
| Gateway to the watching bot | 2.5 | 18.1 | 18.0 | **93.1** | 15.9 | 42.8 | 67.0 |
| Of that, the bot itself was late | 0 | 4.0 | | 39.9 | 3.1 | 14.3 | 25.4 |
| **Call to view** | **42, or 61** | **111** | **124** | **317** | | | |

The typical view is at **2.6 times** the limit, and the country's p99 at **4.5 times**. The aim of twice the limit is missed.

| Percent of the time, on the median machine | Computing | In the kernel, mostly sending | On disk | Waiting for a core | Stolen | Idle |
|---|--:|--:|--:|--:|--:|--:|
| An edge's loop | 17 | 57 | 0 | 14 | 2 | 10 |
| An edge's hub | 11 | 13 | 0 | 21 | 1 | 55 |
| A gateway's loop | 46 | 3 | 0 | 16 | 1 | 33 |
| A gateway's hub | 25 | 17 | 0 | 10 | 4 | 45 |
| A node's loop | 34 | 10 | 0 | 32 | 2 | 21 |
| A node's log | 2 | 8 | 28 | 13 | 1 | 48 |

At the 90th percentile, edges' loops and bots were never idle, gateways' loops were for 22% of the time and nodes' for 12%.

**Why the last were last.** 34% of the slowest 1% met a slow host, 27% a thread with more work and 6% one as full as the rest, and 33% waited for others. Three of the 44 edges held a quarter.

### What stands in the way

1. **Edges' kernels.** A frame is a packet, and sending takes 57% of an edge. The shorter tick has used up the median edge's room, so every slower edge is full, and its clients' turns wait at the gateway. That is why the tail did not move. We found [no way to send fewer packets](edges-pace.md) that keeps the bound on answers.
2. **The way there and back takes 83 ms, against 22.** It is eight hops through tunnels, at 7 to 12 ms each. A node's loop waits for its core for a third of the time. None of our changes to nodes shortened a view.
3. **Cores.** The servers kept 209 busy. At this cost the goal of 200 leaves no room for a tail at all.

The bots are not the tail. Their own delays are 4 ms of the median and 16 to 25 of the p99, in both releases. That only corrects the measurement.

## 77,000 players

This is [a fifth of the world](reports/pinning-77k.toml) on 18 machines, with 24 edge threads, 24 gateway threads and 18 nodes. The builds are plain, and the runs are in their order.

| Build | View p50, p99 | Less the bots' delays | Gateways' cost | Stolen, and on the worst machine | Stalls | Promises |
|---|--:|--:|--:|--:|--:|---|
| `f12ec621` with the edges' changes | 93, 225 | 90, 206 | 134 | 6.6%, 24% | 16 | **S3, 24 times** |
| That with the beat | 93, 236 | 90, 225 | 137 | 7.5%, 41% | 110 | **S3, 9 times** |
| Release 0.5 | 93, 172 | 90, 164 | 124 | 5.6%, 15% | 0 | Held |
| `c74ecfae` | 91, 185 | 87, 177 | 139 | 4.7%, 20% | 0 | Held |
| That with the beat | 85, 157 | 82, 151 | 127 | 4.0%, 15% | 165 | Held |
| Release 0.5 | 97, 178 | 95, 175 | 124 | 6.4%, 17% | 0 | Held |
| `c74ecfae` with the beat | 89, 187 | 87, 184 | 131 | 5.1%, 41% | 179 | Held |
| `c74ecfae` | 97, 218 | 93, 202 | 139 | 7.0%, 20% | 0 | Held |

The first two sent some clients in towns the same changes twice. That was [a client listed twice in a group](the-watchers-turn.md#second-turns), which `8807861d` has fixed. No later run showed it.
Without the beat, the p99 was worse than release 0.5's in both pairs.

## Bots on machines of their own

The tunnels carry few packets, so this had 10,000 players, on four machines of bots and four edges of one core. Ten busy loops on one edge's machine denied it its core for over half of the time. Each release ran once.

| | View p50, p99 | Less the bots' delays | The slow edge's mean clients | The others' |
|---|--:|--:|--:|--:|
| Release 0.5 | 59, 151 | 58, 150 | 1,997 | 2,630 to 2,690 |
| `c74ecfae` with the beat | 54, 106 | 53, 104 | 1,330 | 2,850 to 2,920 |

So clients do leave a slow edge on separate machines, and the new code moved more than twice as many. Neither run counted a reconnect after its warm-up, so they left before that. This has not been run at full size.
