# Failover in 300 ms, without electing a leader for a node that is only busy

**Problem.** Followers waited for 500 ms of silence, and the slowest call through a power loss took about 660 ms. The target is 300 ms.
A shorter timeout alone does not work. One run of a script may hold a node's loop for 250 ms, and a flood has held it for 145 ms.

## Options

| Option | Verdict |
|---|---|
| Shorten the timeouts, and send heartbeats from the loop | An earlier experiment reached 234 to 280 ms. Every script that runs to its limit would cause an election, so we did not keep it |
| Count TCP acknowledgements as heartbeats | The kernel of a frozen process acknowledges too. Not built |
| Send heartbeats from the script's interrupt handler | It covers scripts, but not a large read, a restore or a page fault. Not built |
| A heartbeat thread with its own sockets | It doubles the links, and can report a node as alive over a path that its data does not take. Not built |
| **A watchdog thread that borrows the loop's links** | Chosen |

## The design

- **The watchdog** checks on the loop every 40 ms. While a turn has lasted from 55 to 500 ms, it sends `Message::Busy` to every connected node. The links are behind a
  mutex that the loop holds only while it reads or writes. A dead or paused process has no watchdog, and a stuck loop loses its support after 500 ms, and its zones 200 ms later.
  A slow disk is reported by the loop, as before. The rule is in `node/load/watchdog.rs`, and the simulator runs it too.
- **Two verdicts.** After 200 ms without a packet a peer is *silent*, and its followers elect other leaders. Everything else still waits until it is *down*, at 500 ms: leaders
  standing down, replication stopping, and one-way cuts. So a mistake costs one election and one handover for each zone, and nothing more.
- **The first candidate wins.** On idle links, two followers' last heartbeats can be 60 ms apart, and the second follower used to refuse the first one's pre-vote. It now agrees
  after 125 ms of silence. A follower with a longer log than the candidate's campaigns at once.
- **Gateways are told.** A new writer sends `Message::Writing` to every gateway on the map, not only to those that ping it. A gateway then moves its calls and feeds within 2 ms.
  Its own timeout stays at 500 ms, so it sends no more pings than before. A gateway that has no link to the new writer still waits for that timeout.
- **Envelopes** for a silent node go to another replica at once.

An idle link now carries 20 heartbeats a second each way, where it carried 10.

## Measured

The world of `peak_faults.toml` with a tenth of its players, on four nodes and three gateways, without edges or TLS. One run each, on a shared 32-core host at a load average
of about 80. The figures are the slowest call in milliseconds.

| Fault of a writer's node | `1f32755`: acknowledgement, view | Now: acknowledgement, view |
|---|---|---|
| Power loss | 659, 671 | 211, 236 |
| Pause of 3 s | 656, 657 | 217, 239 |
| Pause of 230 ms, which now causes a mistaken election | 251 | 236 |
| The 6.5 s after that pause, in which the writers move back | 35 | 67 |

No node found another silent in a full `hot_zone.toml` at a load average of 20, with its writer 99% busy, or in a run with 35% of its players at a load average of 116.
Nor did any in a full run at 53. In a full run at about 90, two nodes each did so once. Ten minutes at full load have not been run.

## What we got wrong

We assumed that a mistaken election is always cheap. A test that sends a 36 MB entry over slow links then failed, at a load average of 120. Each large message stalled all links for 300 to
600 ms, each stall started elections, and each new leader began the entry again. The directory went through 35 terms.

A peer that is heard again within 2 s of its last packet now gets a grace period on top of both timeouts. It is as long as the silence was, up to 500 ms, and lasts until there has been no
false alarm for 30 s. A restart earns none. The price is that a node which dies within 30 s of a stall is replaced after up to 700 ms.
We could not make the original test fail again. `repeated_stalls_cost_one_round_of_elections_and_a_calm_restores_quick_failover` holds the rule in simulated time.

## A long run on a shared processor

A run's limit is 250 ms of processor time, and the watchdog's was 500 ms by the wall. With an eighth of a core, an endless call took 2 s, so its writer was deposed before the rejection committed.
The gateway then took the call to each new writer for 10 s, and it ended as unknown, in 3 of 100 runs of one test.

The watchdog now also covers a turn that has had at most 500 ms of processor time and at least 4% of a core. A blocked loop still loses it after 500 ms, and so does a starved node whose turns need under 20 ms.
A wall-clock limit on runs was rejected, because a paused machine would then reject good calls. The simulator does not model this rule.
