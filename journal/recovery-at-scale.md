# Recovery on separate machines

## The question

With 200,000 players, the least that showed the collapse of [peak-1](bugs/peak-1-world-does-not-return-from-a-power-cut.md), does the world come back from a power cut of all nodes and gateways within 45 s? Does the manual's rolling restart of gateways then fail calls?
[The new rules](recovery.md) had been tried only with 3,000 players on one machine, where no gateway has more than a few hundred mirrors to fetch.

## The method

`workloads/whole_world_recovery.toml` ran at half its scale, over TLS, with plain release builds. It had 20 machines of 8 cores for edges and bots, 9 of 8 cores for gateways, and 18 of 6 cores for nodes.
All nodes and gateways were killed at 60 s, and started again at 70 s. From 150 s the gateways were restarted in turn, each once `zonedb status --check` passed. Each build ran once, and the two runs took 136 core-hours.

## The results

| | The first rules, as in `235cd2e8` | `021a44c8` |
|---|--:|--:|
| Processor time that the hosts stole | 10.9% | 5.3% |
| Stalled streams 10 s after the start | 118,595 | 9,368 |
| After 20 s | 47,787 | 249 |
| After 30 s | 12,088 | 0 |
| After 45 s | 1,467 | 0 |
| Seconds until nine tenths of the frames were made | 60 | 25 |
| Calls that failed from 115 to 150 s | 1.0% | 0.000% |
| Resets from 60 to 150 s | 1,055 | 417 |
| Calls that failed in the roll | 0.085% | 0.004% |
| Resets, and reconnects, in the roll | 14, 0 | 0, 0 |
| The country's p99 before the faults, ms | 305 | 476 |
| The same from 115 to 150 s, ms | | 277 |
| MiB a core | 1,646 | 1,182 |

The checker found no broken promise in either run. Before the fixes, a world of 400,000 never came back, and its roll failed 10.6% of calls.

In the first run the gateways' threads were fully busy while streams stalled. Restarted nodes sent their whole logs with each snapshot, far zones were fetched before near ones, and slow hosts inherited quick hosts' regions. `eee8dcd5` and `05858da1` fixed those. The hosts also stole half as much in the second run, so not all of the gain is theirs.

## What those runs missed

- The workload allows no reset, and there were 417. [They were late streams](bugs/x-resets-after-a-power-cut.md), by a later run on one machine.
- The p99 misses its bounds in every window, also before the faults.

## The questions at full size

1. With 400,000 players and the faster gateways, are all served again within 45 s of the servers' start, and why are streams reset?
2. Does the rolling restart then reset a stream or fail a call? Do the other racks' players keep their frames while the directory's rack is cut off?
3. What does `zonedb status` say meanwhile?
4. Does a backup keep up with that world, and do `verify` and a restore work on it?

## With 400,000 players

**The world comes back, and broke no promise in the two runs that were checked. But it needs 55 s and not 45, and the rolling restart was not clean.**

All three runs had [the same 90 machines' sizes](speed-on-machines.md#400000-players), on other hosts each time, with plain release builds. All nodes and gateways lost power from 45 to 55 s.
The *rack* was five of the 30 machines of nodes, with the directory's majority, and two of the 16 gateways. It was cut off from about 126 to 166 s. The runs took 342 core-hours.

| | [`0bff9983`](reports/recovery-400k-first.txt), with a backup | [`1e6d67d5`](reports/recovery-400k-second.txt) |
|---|--:|--:|
| Time stolen | 5.6% | 3.3% |
| The country's p99 before the faults, ms | 524 | 265 |
| Stalled streams 25 s after the start | 9,760 | 38,987 |
| After 45 s | 5,274 | 1,754 |
| Seconds after the start until none was | Over 150 | 55 |
| Queued snapshots 45 s after the start | 6,002 | 2 |
| Calls that failed from 45 to 70 s after it | 1.5% | 1.5% |
| Resets | 23,528 | 6,325 |
| MiB a core | 2,057 | 1,967 |
| The roll: gateways restarted, and seconds for each | 5, 13 to 33 | 6, 14 to 18 |
| Its failed calls, resets and reconnects | 0.23%, 647, 0 | 0.62%, 1,260, 0 |

- **The first run's tail was [players who teleported](bugs/x-teleports-outlast-a-recovery.md).** One machine did not show it. The second run has the fix.
- **The resets and the failed calls were on the few threads that hold the towns and the festival.** [Their resumes starved the live streams](bugs/x-resets-after-a-power-cut.md). That fix came after the second run.
- **While the rack was cut off,** 88,000 to 97,000 streams were stalled by its zones. Frames fell from 6.1 to between 4.3 and 4.8 million a second, so the other players kept about their rate. The bench's `spared` views still had a p99 of 35 s. We suspect players who walked or teleported into stopped zones, and did not trace it.
- **When the rack returned,** frames fell to 2.5 million for 10 s, and 5,031 streams were reset. One gateway kept 3,900 stalled streams until the roll stopped it. They probably all waited for the festival's zone, behind other far zones. That fix, `4b39c18b`, also came later.
- **Both rolls began on what the fault before them had left.** In the second, the last two gateways' restarts reset about five streams, and had at most 150 refusals a second among 725,000 calls.
- `zonedb status --check` passed in a third of the first run's calm polls, and in 11 of the second's 13. It named the stalled streams, and the directory's outage.

### A run whose report was lost

The third run had `3971b7ec`, with both later fixes. We gave its machines back before the coordinator had written its report, so it has no verdict of the checker, and only the edges' counters.
Its hosts seem to have been much slower. In calm play an edge's write took 17.2 µs against the second run's 14.3, and an answer about 190 ms against 75.

| Millions of frames a second | Calm | 25 s after the start | After 45 s | After 70 s | With the rack cut off | 10 s after its return | After 40 s |
|---|--:|--:|--:|--:|--:|--:|--:|
| Second run | 6.3 | 1.9 | 5.3 | 5.2 | 4.4 | 2.4 | 5.6 |
| Third run | 4.3 | 1.3 | 2.5 | 3.9 | 3.1 | 1.8 | 3.8 |

All players were connected again 35 s after the start, and nothing stayed down. But this shows no gain from the two fixes. Its roll passed only three gateways in 145 s, since the check kept finding some shard without its writer.

### The backup

The agent had a machine of 8 cores, and a local folder. It stayed 2 to 9 s behind, stored 65 MB a second besides its snapshots, and used 2 GB and under a core. It had a moment again 25 s after the nodes' start. Calm play had [four short gaps](bugs/x-gaps-while-writers-move.md).
A restore of the newest moment onto 18 nodes took 102 s, and had all 399,700 players with exactly their gold. [`verify` had not ended](bugs/x-verify-on-one-core.md) after 20 minutes.
