# Why gateways got slower when edges were added

## The problem

After [edges](edges.md), `world.toml --gateways 9` had a view p99 of 104 to 108 ms, against 83 to 90 ms for `1f32755`. Its gateways made a quarter fewer frames, and were just as busy.

## Where the time goes

This is a profile with call graphs of two saturated gateways with 6,666 players, on an eight-core virtual machine, without TLS.

| Work | Share |
|---|--:|
| Writing to clients' sockets, in the kernel. One write takes 10.7 µs, of which half is the receiver's TCP on loopback | 44% |
| Making frames. The quarter of them that follow a player's own move take three fifths of this | 27% |
| The thread's own edge, and the channel to it | 10% |
| Applying feeds to mirrors | 6% |
| Reading calls, and routing them and their answers | 9% |

No line of our code has 2%. Nearly every hot line is the first read of some structure, and each costs 150 to 200 ns.
To compare small changes on noisy hosts, we fixed the tick at 80 ms and divided the samples outside `sendto` by those inside it. That ratio repeated to within about 4%.

## What we tried

| Change | Result | Kept |
|---|---|---|
| An ordinary frame crosses the channel in the clients' encoding. The edge keeps its head as bytes, and decodes that only for a move (`7c4e172`) | The ratio fell from 1.12 and 1.10 to 1.03 and 0.96, on two machines | Yes |
| The marks for the simulator's rare paths updated a map in servers too, once for nearly every frame (`2e2a7cb`) | They were 1.8% of a gateway that has separate edges | Removed |
| Prefetching the connections and accounts of waiting calls, the headers of buckets, and the rows that enter a view. Charging accounts less often | No gain: 0.97 and 0.98 before, 0.97 and 0.99 after | Only the rows that enter, for the sake of snapshots. That gain is not measured |
| A longest tick of 60 ms, not 80 | See below | Yes |
| Half as long for making frames in each turn. Since edges, that time no longer included the writes, so a saturated turn took 4 ms | Measured only together with the tick, in [docs/performance.md](../docs/performance.md) | Yes |

## A busy gateway is not a full one

**Our wrong guess** was that a gateway which is 97% busy has no more to give. At a tick of 80 ms, two gateways used 1.83 cores for 5,333 players and 1.88 cores for 6,666.
With time to spare, a turn handles fewer calls and feeds, and each of them costs more. So the controller saw a full gateway, and stayed at its longest tick.

These runs of `world.toml --gateways 9`, cut to 24 s, were made one after another on one 32-core machine. The host took 37 s from the run of `1f32755`, 13 s from the last, and at most 6 s from the others.

| Code and `--longest-tick` | Frames a second | View p50, ms | View p99, ms | Acknowledgement p50, ms | Gateways' cores |
|---|--:|--:|--:|--:|--:|
| `1f32755`, 50 | 425,000 | 46 | 95 | 10 | 8.91 |
| New, 80 | 363,000 | 53 | 107 | 12 | 8.75 |
| New, 68 | 400,000 | 50 | 106 | 13 | 8.85 |
| New, 56 (two runs) | 414,000 and 440,000 | 51 and 47 | 122 and 105 | 15 and 14 | 8.91 |
| New, 40 | 435,000 | 48 | 102 | 14 | 8.93 |
| New, 56, with `--answers-wait` | 433,000 | 48 | 104 | 49 | 8.92 |

A tick of 80 ms also leaves no room for the call itself, which takes 14 ms under load and not the 6 ms that we had assumed. The default is now 60 ms. A gateway that cannot keep to that runs flat out.

With both changes, three runs of the whole workload by turns with `1f32755` gave a p99 of 99, 110 and 103 ms, against 81, 85 and 84. The gateways made 397,000 to 439,000 frames a second, against 485,000 to 521,000.
So the gateways still make about 15% fewer frames, where they made 25% fewer, and the p99 has hardly improved. The edge in each thread still takes about 7% of a gateway.

## Overload that did not end

On a slow host, `login_wave.toml` fell to 24,000 frames a second and stayed there. Every gateway mirrored all 150 zones. A newcomer was sent on to its region's gateway only if it had
had no frame yet and needed a new mirror. A slow search for its row gave it an empty frame, so it stayed, its mirrors made the next newcomer stay too, and the searches got slower still.
A newcomer from afar is now always sent on (`2e2a7cb`). In the next run, on a quieter host, no gateway had more than 81 mirrors, no call failed, and those who were playing had a p99 of 423 ms during the wave. The bound is 150 ms.

In the same round `peak_faults.toml` broke L1 while its host took 490 s from it. Edges found one overloaded gateway after another silent, and moved their clients until nearly all were on one.
It broke no promise on a quieter host. **Nothing yet damps that cascade.** An edge could wait longer when most of its gateways are silent, and a gateway could bound the feeds that it takes in one turn.

`storm.toml --tls` also broke L1 on that host. Its gateways stayed two seconds behind, where each frame cost 190 µs, and we could not reproduce that at a fifth of the size.
Its bots spent 88% of their time in `connect`, searching for a free port, so each process of bots now has a loopback address of its own. It has not been run since.

## Still missed

- `internet.toml --edges 7`, cut to 24 s, has reached a p50 of 122 ms and a p99 of 180 ms, against 115 and 170.
- In `peak_faults.toml` one of the three edges gets no clients back after it returns, so the other two stay full. Nothing moves a connected client to an emptier edge.
- By these costs, 30,000 players with TLS need about 10.6 cores of gateways and edges on such hosts. `world.toml --tls --machines 10` has 7.
