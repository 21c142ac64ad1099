# The simulator

```
cargo run --release -p zonedb-sim -- --seeds 100000      # on all cores; exits 0 only if every seed passed
cargo run --release -p zonedb-sim -- --seed 584 --trace  # every event, and then the logs
cargo run --release -p zonedb-sim -- --seeds 200 --plant trust-restarted-disk
cargo run --release -p zonedb-sim -- --seeds 5000 --churn  # replicas always on the move: see changing-members.md
```

A release build stops at the first panic, and names the seed. `--profile sim` goes on, and checks for overflow too.

**The problem.** The bugs that matter need two or three faults to line up within milliseconds. A cluster of real processes
tries one such schedule every few seconds, and never the same one twice.

## The run of 100,000 seeds

At commit d939155, on 26 threads of a shared 32-core machine, as `--seed 65001 --seeds 35000` and `--seeds 65000`. It was a release
build with `CARGO_PROFILE_RELEASE_PANIC=unwind`, so that a panic would not have ended the rest.

| Seeds | Failed | Calls, moves and faults a seed | Slowest to heal | Rare paths never reached | Time |
|---|---|---|---|---|---|
| 1 to 65,000 | 0 | 1,486, 407, 18 | 18.5 s | 0 of 83 | 384 s |
| 65,001 to 100,000 | 0 | 1,491, 411, 18 | 18.3 s | 0 of 83 | 180 s |

That is 0.136 core-seconds a seed. The rarest path, an overloaded gateway, was reached by 51 seeds.

It was repeated after joint consensus, rounds and the gateway's second feed: `zonedb-sim --seeds 100000` at 894be80 and at 9b430d5. None failed,
and all 89 rare paths were reached. A seed averaged 1,490 calls, 395 moves and 19 faults. The two runs' summaries are alike, so no seed
seems to reach what differs between them, the close evening out of full gateways.

At 704beff, after windows, the node's queue of pictures and the fixes that the model led to, none failed either, and all 95 rare paths were reached.

At 6e5960e, with cramped disks and partings, seed 96006 failed: a change took 4.5 s to reach a client that was catching up. A quarter of that was the gateway's, which refilled a drained
socket only at the next sweep. The rest was the link's, which held six changes at a time. Widening such links passed, but a reviewer saw that it tested less. So they stay, and only the time in which one is full is excused.
At 2c19b59 none of the 100,000 failed, all 96 rare paths were reached, and 7,672 seeds saw a player off.
At e6909ec seed 68868 failed, by [a bug in the clients](earlier-bugs.md). At 077a67e and at 547f7fa none failed, and all 97 rare paths were reached.

The widened simulator has not yet passed all 100,000 seeds at one commit. Seeds 1 to 47,500 ran just before a46df10, on a shared host, and 23844 and 31445 failed by [one bug in trimming](earlier-bugs.md).
With that fixed, at 14dc78d, those two passed, and so did seeds 1 to 2,500 and 47,501 to 100,000. The slowest of these took 25.5 s of the 28 s allowed to heal.
They never reached 8 of the 127 rare paths: the four of slow scripts, and the four limits on sizes and unsettled outcomes. Those have only their direct tests.

**The first run was the third attempt.** The first had 7 failures in about 55,000 seeds, and the second 1 in about 17,000. They were three bugs in the
system and one in the checker, each mended before the next attempt. So up to about seed 66,000 the code had been fitted to these very seeds. The
rest, and 15,000 more from 1,000,001, were new to it and passed. Bugs that show once in 50,000 seeds may well remain, most likely where members change
while a machine is lost: four of the last six were there, and each left a shard without a writer rather than with a wrong answer.

| Planted bug | Seeds of the first 200 that fail |
|---|---|
| Acknowledging before the sync | 9 |
| Feeding uncommitted entries | 62 |
| An arrival that needs only its source | 15 |
| A release that needs nothing | 80 |
| Trusting a restarted disk | 22 |
| Heeding a process that was replaced | 7 |
| Forgetting recent calls in a move | 141 |
| A resume that is off by one | 82 |

## Decisions

**Only the drivers are simulated.** Nodes, the directory, shards, gateways, clients, the script and the checker are the
product's own. One script runtime a thread serves all nodes of all seeds, since loading one takes about 10 ms and a seed
starts dozens of nodes.

**The truth is read from every replica, not from one.** The auditor's feeds are outside the faults, so whatever any replica
has ever called committed is compared with what every other has. That alone finds most runs with a planted loss of data, at the
moment that it happens and not from a stream much later. At the end every replica must also give a picture, which must be what the log leads to.

**Each seed leaves out about a third of the kinds of fault and call, and weights a sixth fourfold.** Three faults in ten
come within 100 ms of the last. Limits are mostly tiny, so that logs are trimmed, snapshots come in pieces and queues fill.

**Rest is defined, not waited for.** A fixed quiet time would be too short for a repair and far too long for most seeds.
`rest.rs` says what must be true, and a run ends the moment that it is, or fails 28 s after the last fault with the reason.

**Three seeds in ten play an extended game.** Driftmere never deletes a player, hands an item on or has a hook, so it could not
reach obituaries, dead letters or leases. The checker knows no rules for that game, and so does not count its gold.

**A quarter of those end in a parting.** Half the clients leave, and each must be seen off in its time, and nobody else. Before that, 41 seeds in 100,000 saw anyone off, and
nothing checked it, while the independent audit found one bug in leases after another. The first 6,000 seeds with a parting found one more.

**It was widened after it missed most of what attacks from outside found.** Each addition has a planted bug, which a test in `testing/sim/tests/seeds.rs` must find, except for large rows, whose test checks the sizes reached.

| Addition | Where |
|---|---|
| Publishes that change parameters, calls' addresses and hooks | `revisions.rs`, `--focus publishes` |
| Publishes that add tables, columns, variants and claims, while one node hears of each late | `revisions.rs`, only with `--focus growth` |
| Large rows, bundles and transactions, over links with the real limits | `bulk.rs`, `--focus large` |
| The servers' own load controllers, with simulated processor time | `cpu.rs` |
| Edges, their links and their faults ([simulating-edges.md](simulating-edges.md)) | `edges.rs`, `--focus moves` |
| Two processes with one node id | `twins.rs` |
| Two machines' disks emptied, copied or rolled back at once | `disasters.rs` |
| Ticks, repeating timers, start hooks and searches over borders ([ticks.md](ticks.md)) | `ticking.rs`, only with `--focus ticks` |
| Owners that are over the limits, and move or are deleted in steps while replies are under way ([large-transactions.md](large-transactions.md)) | `hoarding.rs`, only with `--focus owners` |
| Shared tables, and streams that resume while their shard is stopped ([shared-tables.md](shared-tables.md)) | `sharing.rs` and `outages.rs`, with `--focus shared`, `stale-copies`, `shared-outage` and `lone-shared-outage` |
| Disks that hang or fill up as a move commits, and power cuts after it ([changing-members.md](changing-members.md)) | `ambush.rs`, only with `--focus power-cuts` |
| Late arrivals, old reports, jumps of the clock and first hooks, lined up with the ends of leases | `episodes.rs`, only with `--focus leases` |
| One fault of 620 s, which outlasts every timeout in the servers but the day after which a wrong clock is believed. It has no planted bug | `episodes.rs`, only with `--focus long-outage` |
| Cut links that no detour goes round | `--focus no-detours` |
| More sessions of one player than a row has leases | `--focus sessions` |
| Timers, which the checker follows from what the game asked for and never from what a shard holds (C9) | `testing/checker/src/promises/timers.rs` |

## What I learnt

- **General faults did not find "an arrival that needs only its source": 0 of 100 seeds.** It takes a row that passes through an
  unwatched zone while the first zone's feed lags, and a stalled link delays several feeds alike until the gateway gives up on it. With
  two faults that pick on one shard, holding its feed back and losing its mail, 23 of 300 found it. Planting bugs tested the simulator, as intended.
- **Two bugs never failed a seed.** One showed as a run with 300,000 events in place of 60,000, and one as the slowest seed to
  heal, at 30.9 s against a limit of 90. Read the outliers. The limit is now 28 s.
- **The simulator and the checker were often the ones at fault.** `testing/sim/failed-seeds.txt` lists all three kinds.
- **A path that one seed in 85,000 reached got a fault of its own.** A deposed writer was sent a row from its successor's time. With a node that
  wakes to hear everything but its own replacement, 56 of 6,000 seeds get there.
- **A seed is tied to the code.** Any change in what is sent gives another run, so an old seed is a weak regression test. The client's and the
  shard's bugs therefore have tests of their own. The node's, the gateway's and one of the directory's rest on being found again by new seeds.
- **My guess of 0.1 core-seconds a seed was low.** It is about 0.14, for 1,500 calls and 80,000 events. The profile is flat: the
  allocator has 8%, copying 6%, and nothing else over 2%.

## What it does not cover

Sockets, framing, TLS, sign-in, JSON, and the real disk's formats and checksums, which the tests with real processes have. Damage reaches
a node as its disk would report it. Worlds are small: at most 18 zones, 7 nodes, 3 gateways, 2 edges and 40 clients. Time is judged (C8, L2, L3) only in the
8% of seeds that have one outage and no other fault of a server, and memory not at all. Clocks that are hours out are set right when the faults end,
and where rows also forget their sessions within seconds, calls may be unknown or out of order (`call-records.md`).
