# The simulator

```
cargo run --release -p zonedb-sim -- --seeds 100000      # on all cores; exits 0 only if every seed passed
cargo run --release -p zonedb-sim -- --seed 584 --trace  # every event, and then the logs
cargo run --release -p zonedb-sim -- --seeds 200 --plant trust-restarted-disk
```

A release build stops at the first panic, and names the seed. `--profile sim` goes on, and checks for overflow too.

**The problem.** The bugs that matter need two or three faults to line up within milliseconds. A cluster of real processes
tries one such schedule every few seconds, and never the same one twice.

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

## What I learnt

- **General faults did not find "an arrival that needs only its source": 0 of 100 seeds.** It takes a row that passes through an
  unwatched zone while the first zone's feed lags, and a stalled link delays several feeds alike until the gateway gives up on it. With
  two faults that pick on one shard, holding its feed back and losing its mail, 23 of 300 found it. Planting bugs tested the simulator, as intended.
- **Two bugs never failed a seed.** One showed as a run with 300,000 events in place of 60,000, and one as the slowest seed to
  heal, at 30.9 s against a limit of 90. Read the outliers. The limit is now 28 s.
- **The simulator and the checker were wrong about as often as the system.** `crates/sim/failed-seeds.txt` lists all three kinds.
- **A seed is tied to the code.** Any change in what is sent gives another run, so an old seed is a weak regression test. The client's, the
  shard's and the directory's bugs therefore have tests of their own. The node's and the gateway's rest on being found again by new seeds.
- **My guess of 0.1 core-seconds a seed was low.** It is about 0.14, for 1,500 calls and 80,000 events. The profile is flat: the
  allocator has 8%, copying 6%, and nothing else over 2%.

## What it does not cover

Sockets, framing, TLS, sign-in, JSON, and the real disk's formats and checksums, which the tests with real processes have. Damage reaches
a node as its disk would report it. Worlds are small: at most 18 zones, 7 nodes, 3 gateways and 40 clients. Time is judged (C8, L2, L3) only in the
8% of seeds that have one outage and no other fault of a server, and memory not at all. Clocks that are hours out are set right when the faults end,
and where rows also forget their sessions within seconds, calls may be unknown or out of order (`call-records.md`).
