# One scheduler for a gateway

## The problem

Three controllers each kept a setting: the tick, a ration of calls, and the guests' entitlement. All went by the sweep. But a turn in the sweep was capped at 50 µs, and the rest of a frame waited in a queue
that none of them watched. So in `action.toml` gateways took 184,000 calls a second while they made 5,000 frames. And a gateway with time to spare spent it on frames, each of which is a packet.

## The design

`crates/gateway/src/scheduler` replaces them. Its rules for calls and answers [have since been replaced](late-gateways.md).

- **Time.** Sweeps and queues are lines, which share the thread by fair queuing of counted work. Guests have their own lines, which replaces the controller of their entitlement.
- **Calls.** A client whose frames are late must leave a gap between its calls, which grows until none is taken at 900 ms. This needs no idea of the usual rate, and it refuses the fastest callers first without a ledger of calls.
- **The tick.** Most workloads allow 50 ms at the median and 100 at p99, beside their links. The way through a commit takes about 10 and 25, which leaves 72. `action.toml` must fit its link in too, which leaves 33.
  A tick by the measured round trip was rejected on paper: it would give `internet.toml` about 10 ms, for which it has no cores. How often a player calls tells the two kinds of game apart.
- **Edges.** A full window already makes turns wait, so the tick no longer follows an edge's load, or dropped packets.
- **Answers** wait for a frame that is due within 30 ms of the call, since the bound on `ack_ms` is 50.
- **Accounts** are settled once a second in a survey round, which also notes each client's place on a Hilbert curve while it is in the cache. The core's heartbeats are gone, since edges dropped them.

## What was measured

These are from `crates/gateway/tests/gateway/crowds.rs`, whose clock advances by counted work. It has 500 players.

| A step every | Frames a second for each player | Answers that share a frame's packet |
|---|--:|--:|
| 600 ms | 13.9 | 40% |
| 50 ms | 29.3 | 87% |

Its flood is about six times what the gateway can carry. The table has the worst delay from 5 s to 10 s after the flood began. Each row adds to the one before.

| Rule | Worst delay |
|---|--:|
| Each frame gives credit for calls, until lateness times calls comes to 2 s | 6.2 s |
| The last frames' lateness is remembered, and the sweep leaves late clients to the queue | 6.4 s |
| The sweep slows down while most clients are queued | 3.6 s |
| Prompt clients then count as late too | 3.3 s |
| A gap between calls that goes with the square of lateness, and a queue that counts as late later | 4.1 s |
| A gap of half the lateness (`64c28956`) | Under 3 s |
| Late clients finish in their lanes, and the three rules about queued clients are removed | 4.8 s |
| A long round makes all its clients late (kept) | Under 3 s |

Credit for each frame failed because about a tenth of the crowd stayed prompt: their frames were short for being frequent. They kept half of the thread, and called freely.

**The queue is the wrong place for a late crowd.** Once lanes shared windows of changes, a frame from the queue filled its own, and `Window::fill` led every profile.
So a late client's turn now grows. Single runs of real processes, on a machine with a load average of 140 to 210, where the one gateway got 0.3 to 0.6 of a core:

| | `64c28956` | With longer turns |
|---|---|---|
| 3,333 players of `action.toml` | 180 frames and 11,752 commits a second, L1 broken | 903 and 8,854, no promise broken |
| 4,200 marchers | 101 and 3,092, L1 broken | 322 and 798, L1 broken |
| 9,600 players of `capacity.toml` | 1,313 and 6,004 on 0.54 of a core, no promise broken | 1,718 and 3,335 on 0.34, L1 broken |

In the last of these many connections ended in silence. A lane of long turns is one possible cause, so a lane is now interrupted after 8 ms of counted work.

**`64c28956` was worse than the old controllers** in `capacity.toml` on a quiet machine, at about three times the gateways' capacity. It had rounds of 2.4 to 3 s and 7,000 to 12,000 frames a second, and broke promises in three runs of three.
They had 620 ms and 40,000, and did so in one of three. A gap of half the lateness hardly slows a player who calls twice a second, so the gap now becomes endless at 900 ms.

## Wrong guesses

- That frames go on getting cheaper for each second of play as they get longer. Beyond about a second they do not.
- That all answers should wait for a late frame. At a milder overload the p99 of `ack_ms` went from about 50 to over 400. Now only fast callers' answers and refusals do.
- One fixed share for the queue. With a half, bystanders of a costly crowd waited 372 ms. With a third, clients that had been away did not catch up. It now gets a third, and half once it is late.
- Counting calls since a sweep's last survey. A client that had just changed sweeps was surveyed again with no calls, and went back.

## What is left

- None of this has been run on a quiet machine, so the bounds of the workloads and the 22 µs budget for the gateway's own work are not shown to be met.
- A frame with more changes than one window holds shares nothing, so beyond that length a later gateway is dearer and not cheaper.
- Below 1,000 calls a second a thread refuses none for lateness. A crowd with very costly queries can then fall behind, while others stay prompt. Calls over HTTP are refused only for memory.
- A frame's bytes are still copied from the engine's shelf to the link's packet and on from there, and each connection's upkeep still runs in its turn, every 400 ms.

## Review

**Connections that ended in silence** had three causes, none in the scheduler.

- An edge looked at 256 clients a turn for heartbeats. With turns of 80 ms and 3,600 clients, it got round them less than once a second. It now gets round in four turns.
- A client gives up a `Hello` after 2 s, and then joins the back of the same line. A binary client now gets heartbeats while its gateway has a backlog. JSON is released, and still begins with a `Welcome`.
- The bench counts a TLS handshake that times out as silent too. On a machine with no core to spare, one edge had 16,384 handshakes waiting. That is unchanged.

These are single runs at a load average of 135 to 220, so only the counts mean much:

| Silent connections during play | Before | After |
|---|---|---|
| 9,600 players of `capacity.toml` on one gateway | 22,956 and 5,144, L1 broken | 40, L1 broken. Without TLS 0, and no promise broken |
| 5,760 of them, on a gateway that ran for a tenth of the time | 1,130, L1 broken | 88, no promise broken |

`crowds.rs` has a test for each of these faults of the scheduler:

| Fault | Before | Now |
|---|---|---|
| An answer waited for its frame however late that came | 280 ms | Under 50 ms. Every waiting answer has a deadline |
| A gateway whose clients doubled refused ordinary calls, which a deleted test of the ration had forbidden | 100 refusals | None. A wave is a net growth in connections, so reconnects and hand-overs cannot prolong it |
| Idle connections lengthened the tick as much as busy ones | 72 ms for 10 players among 500 | Under 25 ms |

The shorter tick showed that a costly crowd's first round could keep bystanders waiting for 301 ms, against the test's 300. So a prompt queue now gets a quarter of the thread.

Still open:

- In the run that broke L1, 45% of calls committed while views were 6 s late. The likely cause is an edge that is short of processor time. A client whose frame waits behind its answers on the link counts as blocked, and so not as late.
- Under a heavy overload, rounds swing between 0.1 and 2.2 s, since all calls are taken again as soon as one is short.
- Outside a wave, ordinary players lose some calls once frames are about 0.4 s late. The ration refused none of theirs below 0.9 s.
