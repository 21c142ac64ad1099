# An overloaded thread slows down in proportion

## The problem

With 400,000 players, gateway threads that were perhaps 1.5 times over their capacity had [rounds of up to 52 s](whole-world-limits.md). They refused 11 million calls and reset 62,000 streams.

One thread shows the same on one machine: `zonedb-bench workloads/slice.toml --machines 11 --gateways 5 --edges 4`. Two threads carry that workload with a p99 of 222 ms, and are 96% busy.
One thread refused 53% of the calls, and its towns had rounds of 9 s. It was made to print each line's rounds, counted work and real time once a second.

## What the trace showed

**A longer round saves only a frame's fixed costs,** since changes are never merged (S2). A line whose time does not cover its changes falls behind however long its rounds are.

| Finding | Evidence |
|---|---|
| Tending late clients took the time of their frames | Upkeep rose from 10 to 280 ms of each second. Every client that had waited a second was unparked and parked again three times a second |
| A crowd's share did not follow its need | 5,200 players of the towns got 120 ms of each second, and 13,800 others got 300 ms for rounds a fifth as long |
| Streams that had left their groups stayed out | On a thread with few calls, only a frame of under 50 µs brought a stream back, and no late frame is that short. A group refused any frame of over 250 µs |
| A reset stream paid twice | After its snapshot it had to make one more frame alone, which was a round long |

Two more faults were found by reading. A round took in its newcomers, so it never ended while they came as fast as it served them. And a crowd that had shrunk to one client had one client's share, so after a turn of 2 ms it waited for 2 ms of every other client's.

## The decision

- **A class weighs as before, times the sixth power of its wait,** between one tick and one second. So all rounds grow together, as in one sweep. This replaces the rule for starved crowds.
- **A greedy class gains nothing by its wait.** It is greedy above four calls or 200 µs of counted work for each client-second. So a crowd that is too dense still slows itself.
- **A class that half of its fixed share would keep prompt yields none of that half,** by the clock.
- A stream is parked after any turn that leaves it at rest, a snapshot included, unless its last frame was too long for a group. In a group, its budget grows with its lateness whatever the thread's calls.
- Tending unparks a client only for the visit that is due every two seconds anyway.
- Streams keep their mirrors when they are tended, so a mirror's linger no longer grows with the round.
- A long round leaves its newcomers to the next, and a crowd counts as at least a sixteenth of the clients.
- A hand-over gives no new 30 s to lose, and a stream that is reset for being late keeps its zone.

## Measurements

**In the gateway's rig,** whose clock follows counted work, 600 players of a town watch the nearest 100 and step twice a second. So do 900 players of other gateways, and 600 bystanders are elsewhere (`tests/gateway/bystanders/towns.rs`).
These figures are from before the nearest K was rewritten and priced anew. The thread is just prompt at a slowness of 12, and no longer at 20. The delays are the longest from a step to its frame.

| Slowness | Before: town, s | Bystanders, s | Town's calls refused | Resets | After: town, s | Bystanders, s | Refused or reset |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 12 | 0.07 | 0.07 | 0 | 0 | 0.07 | 0.07 | 0 |
| 20 | 0.21 | 0.08 | 0 | 0 | 0.19 | 0.17 | 0 |
| 28 | 0.73 | 0.09 | 0 | 0 | 0.34 | 0.27 | 0 |
| 36 | 3.7 | 0.63 | 34% | 0 | 0.59 | 0.46 | 0 |
| 45 | 9.5 | 0.76 | 31% | 285 | 0.92 | 0.68 | 0 |

**The bystanders of an ordinary crowd pay for this.** In a mild overload they now wait about as long as the crowd, where they used to stay prompt.

In a town that no round could carry, the longest wait for a frame was 16 s before, 18 s with the new weights, and 10 s once streams were also parked after their snapshots and kept their zones.
A festival of 600 among 5,000 strangers had 7.9 s and 451 resets before, and 4.3 s and none after. That load is just at the limit.
If all 600 resume at a lower one, groups make 99% of the frames 15 s later, against 89%. The resumes still cost 218 resets, against 369.

**On real processes,** these are single runs on a host with a load average of about 110, whose disk stalled at times. The servers had priority.

| Workload | Build | View p99, s | Calls that failed | Resets |
|---|---|--:|--:|--:|
| The slice on one thread | Before | 8.9 | 53% | 0 |
| | New weights, in two runs. The second had commits of a second | 1.5 and 3.8 | 3.9% and 10.5% | 0 |
| One army of `three_armies.toml`, on two gateways | Before | 8.6 | 29% | 5,505 |
| | New weights | 5.9 | 30% | 3,550 |
| | With the kept half | 4.7 for the army | 27% | 1,039 |
| | The same, but a hand-over still gives 30 s | 5.2 for the army | 30% | 1,270 |
| | That, and long frames stay out of groups | 4.9 for the army | 26% | 1,208 |
| The bystanders of `too_dense_a_crowd.toml`, in the surge | Before | 0.12 | 0 | 0 |
| | New weights | 0.60 | 0.03% | 0 |
| | With the kept half, beside a second cluster | 0.16 | 0 | 0 |
| | Long frames also stay out of groups | 0.15 | 0 | 0 |

The builds also differ in other work on frames, except for the first two rows of the army and of the dense crowd, and the rows with the kept half among themselves.
In the last row the crowd happened to be split evenly and was hardly late, so it does not show that rule's gain. In the row before, the frames that groups gave up took 320 of the crowd's 710 ms in each second.

**The first landing broke the dense crowd's isolation.** That crowd calls three times a second, and once it was late it counted only 80 µs a client while it took 400. So it was not greedy, and its bystanders waited for 700 ms to save it a tenth of the thread.
The rig cannot show that, since its clock follows the count. Hence the kept half goes by the clock. Keeping it for every class brought crowd-1 back, with 957 refusals.

The whole `three_armies.toml` ran once with the new weights alone, with its bots on 24 shared cores. All ten gateways were full, 38% of calls failed, 13,589 streams were reset, and L1 and S5 were broken. All streams caught up within 5 s of the check.

## The stream that had nothing for 70 s

No stream was found stuck. In the rig, every stream of an overload is prompt two seconds after it. The next run of 400,000 players, which had none of the weights, watched its 389 late streams without load, and all caught up within 6.3 s.
The likely cause is that a reset stream needs several turns in its crowd's queue, each behind all who have waited longer, while that crowd's rounds took 30 to 50 s. The earlier run's records cannot prove it.

## What is left

- An ordinary player's calls are refused only once its frames are a second late. So where the changes alone exceed a thread, its rounds settle at one to two seconds, and not at a few hundred milliseconds.
- A late frame takes up to five times its counted work, which misleads the shares and the directory.
- A group gives up on frames of over about 1,150 changes, and its searches of the past grow dearer with the round.
- A client with a costly backlog still catches up, or gets its snapshot, before it is handed over.
- Clients that have waited for a full edge are served outside the shares.

## Weights that lost

These are from a town of 300 among 1,200 strangers at a slowness of 90, and from the test of bug crowd-1.

| A class's weight | The town's delay, s | Its bystanders', s | Calls refused in crowd-1 |
|---|--:|--:|--:|
| Eight times while it is starved and makes few calls, as before | 0.94 | 0.81 | 6,131 |
| Whole for a class that its share keeps prompt, while the others yield to the latest | 10.3 | 0.95 | 16,177 |
| The square of its last round | 2.7 | 0.72 | some |
| The sixth power of its last round | 1.3 | 1.03 | 58 |
| The cube of its next lane's wait | 1.6 | 0.65 | 5,926 |
| **The sixth power of that wait** | 1.02 | 0.76 | 0 |
| The same up to 1.5 s | 1.02 | 0.76 | 0 |

A round's length is known only once it is over, so steep weights by rounds swung. The next lane's wait has no such lag.
The higher limit lets a hopeless crowd make its bystanders over a second late, from where their own calls are refused.

## Wrong guesses

- That longer frames are cheaper because changes merge. None do.
- That the bystanders could keep a guaranteed prompt round. Their fixed costs then take the time that would have carried the crowd, and the crowd's collapse costs far more than their 300 ms.
- That groups of two or three in the large run were a sign of lateness. Its prompt gateways had the same.
