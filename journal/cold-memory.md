# A machine's first run

## The problem

`world.toml` missed its bounds in the first run on each of two fresh machines, with slow acknowledgements, and then passed twice on each.
We suspected the disk, still writing out the build, or the first touch of memory.

## Telling them apart

Four runs of `world.toml --gateways 9`, cut to 30 s, on one quiet 32-core virtual machine at `4832a2a`. Before the third, a
throw-away program took memory a gigabyte at a time until touching it became slow, and held it. So that run had a warm disk and cold memory.

| | Memory | View p99 | Ack p99 | Rounds with a turn over 5 ms, each gateway |
|---|---|--:|--:|--:|
| 1 | Never touched | 103.5 | 39.0 | 24 to 65 |
| 2 | Warm, but for its last four seconds, it seems | 91.2 | 19.9 | 3 to 14 |
| 3 | Never touched | 99.4 | 34.8 | 27 to 67 |
| 4 | Warm | 84.7 | 14.8 | 0 to 8 |

The disk took 0.1 ms a write in all four. A huge page took 0.2 ms to touch if the machine had ever used it, and **5 ms** if not, since
the host backs it only then. Servers grow for their first minute, until the retention is full: a node by about 15 MB a second, and the
kernel's cache of its log by as much again. A commit that meets such a stall on two nodes and a gateway takes three times as long.

## What we tried

| | Outcome |
|---|---|
| Small pages (`MIMALLOC_ALLOW_THP=0`), so that the same cost comes in pieces of 10 µs | Nodes took 2.48 and 2.57 cores against 2.37, and p99 was worse in both runs. On separate machines it changed nothing. The runs with cold memory were lost to a busy host, on which old code and new had a p99 of 0.5 to 2.2 s |
| Reserving and touching memory when a server starts | Not built. A server cannot know what it will need, a thousand of them must fit on one machine, and it would hide what they really use |
| **Dropping the log's full files and the checkpoints from the kernel's cache** | Kept. They are read only at a start or by the scrub, which bypasses the cache. No cost showed in a warm run: nodes at 2.37 cores against 2.33 |
| **The bench touches the memory first** | Kept. `--cold` turns it off |

With both, a fresh machine's first run had a p99 of 84.2 and acks of 14.9, and the next two 82.2 and 83.1 (`fdbdfc5`).

**The last is no gain in zonedb.** It makes a first run measure what a second always did, and what a server does after its first minute.
On a host that backs memory on demand, a new server still has that slower minute.
