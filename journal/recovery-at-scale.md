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

## What is still missed

- The workload allows no reset, and there were 417. [They were late streams](bugs/x-resets-after-a-power-cut.md), by a later run on one machine.
- The p99 misses its bounds in every window, also before the faults.
- The world has not been run at its full size.

## The questions at full size

1. With 400,000 players and the faster gateways, are all served again within 45 s of the servers' start, and why are streams reset?
2. Does the rolling restart then reset a stream or fail a call? Do the other racks' players keep their frames while the directory's rack is cut off?
3. What does `zonedb status` say meanwhile?
4. Does a backup keep up with that world, and do `verify` and a restore work on it?
