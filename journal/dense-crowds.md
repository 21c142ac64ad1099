# Dense crowds and their bystanders

## Where the bystanders suffered

A crowd's work grows with the square of its size, and none of its players is heavy. In a small `too_dense_a_crowd`, the players of other zones lost their time at the gateway, between a change and its frame.
They shared one sweep with the crowd, so its round was theirs, and so were its refusals. The nodes ran 99% of requests within 12 ms, and the edges were not late.

## The decision

A zone with an eighth of a thread's work or clients gets [lines of its own](../crates/gateway/src/scheduler/crowds.rs). Lines share the thread by their numbers of clients, and those in no crowd get at least half.
A late client's calls were already limited by its own frames, so the refusals follow without another rule.

Nodes are unchanged, since they already share their backlog by zone. No run overloaded a node with a crowd.

## Measurements

**In the gateway's test rig,** whose clock follows counted work, 300 crowd players step every 70 ms beside 400 bystanders for 8 s. Then 100 of the crowd resume, and all play for 4 s more. The delays are the longest from a step to its frame.

| Each row adds to the one above | Bystanders, ms | After the resumes, ms | The crowd, ms | The crowd's commits |
|---|---|---|---|---|
| One sweep | 2,812 | 281 | 2,711 | 15,651 |
| Lines of its own | 220 | 154 | 6,714 | 12,479 |
| Its lanes end after 2 ms, not 8 | 112 | 148 | 6,693 | 11,738 |
| Late lanes catch up by a whole tick (not kept) | 105 | 99 | 6,506 | 11,217 |

So the crowd pays: it commits a quarter fewer calls, and its frames are over twice as late.
At a step every 40 ms the bystanders still wait for 331 ms, though none is refused. One sweep gave 3,782 ms and refused a third of their calls.

A client that resumes in a crowd's zone starts in that crowd's lines. At 40 ms that cut the bystanders' delay after the resumes from 488 to 289 ms. At 70 ms it raised it from 127 to 148 ms.

**With real processes,** gateways and edges had 0.3 of a core each, and the host's load was 60 to 100 on 32 cores. Each row is one run with 2,000 bystanders and a crowd of 1,700. Their calm p99 was 110 to 195 ms.

| The crowd's moves a second | Build | Bystanders' view p99, ms | Their calls that failed |
|---|---|---|---|
| 4 | One sweep | 4,071 | 18.8% |
| 4 | Lines of its own | 325 | 0 |
| 2.7 | Lines of its own | 341 | 0 |
| 2.7 | Also catching up | 347 | |
| 2.7 | Also lanes of 2 ms | 224 | |
| 2.7 | Three later drafts | 456, 1,629 and 2,306 | up to 1.9% |

At 4 moves a second, the crowd's p99 rose from 4.5 to 8.6 s, and its resets from 75 to 1,038.
The later drafts' spikes are not explained. The guess is that crowd players who were handed over started among the bystanders, which led to the rule for resumes.

**The final build** ran beside an earlier one, with the same players at 2.7 moves a second. The host's load was 100 to 240, and every run missed its bounds before the surge. Each cell gives the earlier build and then the final one.

| The host's load | Bystanders' p99 in the surge, ms | Their calls that failed | The crowd's calls that failed 10 s after it | Resets |
|---|---|---|---|---|
| 107 | 3,940 and 573 | 13% and 0.04% | 0 and 0.15% | 22 and 1,709 |
| 130, with a quota of 0.45 | 5,759 and 493 | 26% and 0.02% | 0.37% and 0.95% | 949 and 1,935 |
| 240 | 3,656 and 611 | 38% and 0.25% | 0.02% and 89% | 647 and 2,414 |

The earlier build has neither groups nor the queue of logins, except in the second row.

## A crowd that needs more than its share

An independent tester (a model) ran the workload three times with 2,000 bystanders, at a host load of about 40, before the change below. Each time, no call of the crowd failed from 5 s after the surge.

| Gateways | The crowd, and its moves a second | Its calls that failed in the surge | Resets | Bystanders' p99 in the surge, ms |
|---|---|---|---|---|
| One | 2,400, 6 | 83% | 9 | 1,169 |
| Three on one core | 1,700, 3 | 1.8% | 0 | 119 |
| Three on one core, with both edges | 1,700, 4 | 46% | 837 | 561 |

The rig did show a loop of resets, on a slower machine, and it needed no surge. The bystanders' sweep never rests there, so it leaves the crowd 30% of the thread. A crowd that needs more falls behind, and a reset gives it no more time.
So a crowd that is a second late while it makes few calls is now *starved*, and weighs eight times as much until it is within 0.2 s.

These figures are from 10 to 60 s after a surge of 20 s, on a machine 80 times as slow as the gateway counts. The last column is for a crowd that steps every 400 ms, and the others for once a second.

| Design | Resets go on | The crowd's delay, s | Bystanders', s | The crowd's calls refused |
|---|---|---|---|---|
| One sweep | No | 0.56 | 0.54 | 0 |
| Lines with fixed weights | Yes, about 11 a second | over 20 | about 0.3 | most |
| Longer turns also while calls are few | Yes | over 17 | about 0.3 | most, in two samples of three |
| Lines only while the thread has many calls | No | 5.3, later 0.5 | about 0.5 | most |
| Starved only while a second late | No | 2.3 | 0.56 | 48% |
| **Starved until within 0.2 s** | No | 2.6 | 0.60 | 25% |

The second to fourth rows are from three samples of a second each. The fourth made bystanders 2 s late at the start of a surge. A threshold of half a second made them 0.18 s late, which also fails their test.

## What is left

- A starved crowd still lost calls that one sweep would carry. [Weights that follow the wait](overloaded-threads.md) have since replaced that rule.
- A crowd is reset far more often in a surge than it was in one sweep.
- No run with real processes has met the target of 150 ms. It needs a quiet machine, where the full-size workload's load of 1.5 times is also to be calibrated.
- Applying a crowd's transactions to the mirror, and taking its calls, are in no line.
- A crowd can fill the window that it shares with its bystanders at an edge.
- A bystander in the crowd's own zone counts as one of the crowd.
