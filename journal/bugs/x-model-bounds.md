# x-model-bounds: Some of the membership model's bounds have never run to their end

**Status:** partly fixed

## How it showed

A reviewer of the repository and its history (a model) listed it. Several of the membership model's bounds with two losses during a move have never been run to their end. One unrun bound had hidden a real loss, which about 1 in 150 simulator seeds then showed (`journal/disk-identity.md`, seed 880045).

The promises concerned: C3.

## What has been run

These bounds with two losses have run to their end, and hold. The places are those in `WIDE`, in `crates/consensus/tests/membership/main.rs`.

| Place | Bounds | Millions of states |
|--:|---|--:|
| 1 | No move, three terms, a restart | 12.6 |
| 7 | A move | 1.4 |
| 16, 28 | No move, a replaced process that runs on | 7.8, 1.7 |
| 20, 21 | The same during a move | 73.8, 160.1 |
| 29 | Two disks at once in a whole move, a call | 62.7 |
| 30 | Two disks at once in a move, two campaigns | 47.3 |
| 31 | Two disks at once in a move, restores and waivers | 53.0 |
| 32 | Two disks at once in a move, forgotten commits | 12.3 |
| 33 | Two disks at once, a voter taken back | 166.8 |
| 35 | An unnoticed disk among others, slow syncs | 2.8 |

Place 39 lost an entry in 21 steps at first. A starting clone answered the inquiry of a voter that had lost its disk, and kept that voter's earlier answer.
By reading, the fault was the model's: the server drops such an answer at the first packet of the later process (`Claimant::learn`). The model now does too.
With that change, place 39 holds in 72.2 million states, and place 41 in 275.8 million.

## The loss in place 40

Place 40 lost an entry after 208 million states, by three faults of one machine and a waiver:

```text
Call { who: 2 }
Accept { who: 1, term: 1, index: 2 }
Lose { machine: 2, kept: [1, 0], is_noticed: false }
Replace { who: 2, kept: 1, is_noticed: false }
Lose { machine: 2, kept: [1, 0], is_noticed: true }
Hear { who: 2, witness: 2, map: None, forgets: false, waives: true }
Campaign { who: 0, term: 2 }
Vote { who: 2, term: 2, candidate: 0 }
Win { who: 0 }
```

The clone and the loss of its disk play no part in it. Replica 2 goes back unnoticed, and the operator then names replica 1, which has the only other copy of the call. No server can tell that from a harmless history:

- The writer crashes before the call has left it, and replica 1 is away and named.
- The call commits on the writer and replica 1. The writer's disk goes back to before the call, and replica 1 is away and named.

The fault model of release 0.3 excludes the second: an unnoticed old disk "loses calls only if it makes a majority together with doubted replicas and those named in `zonedb stop-waiting`".
It is still a loss, which the known issues list under [x-revived-word](x-revived-word-old-disk-revives-a-name.md).

The model's bounds also meant to exclude it, by allowing no waiver while a disk that has gone back unnoticed has yet to catch up. But the model marked only a node's latest process, so losing the clone's disk made it forget the original.
It now keeps the original's mark until that process has stopped, or it or its successor has caught up. **Place 40 then holds, in 122.8 million states.**

## A smaller search

The search stores only a fingerprint of 8 bytes for each state, so we cut the number of states instead. `pruning.rs` leaves out those in which no candidate can still win, or the only one can lack no entry.
Place 37 fell from 94.6 to 40.1 million states, and the model still finds every flaw that its tests plant. An independent tester (a model) found that the first rule overlooked a floor that a repeated inquiry lowers, which takes a restart and so touches neither place. It is corrected.
The count for place 40 is with that rule, and the earlier counts in this file are without it.

A developer (a model) who had not written the correction read it and found it sound. Once the faults are spent, only a hearing that is under way can lower a floor, and what it has heard only grows.
Place 40 and every wide bound with a restart then ran to their end with the corrected rule, and hold:

| Place | 1 | 6 | 13 | 15 | 34 | 35 | 39 | 40 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Millions of states | 12.2 | 15.8 | 0.3 | 1.2 | 4.6 | 0.9 | 25.9 | 122.8 |

Place 40 took 28 minutes of processor time and 2.6 GB. The other places have no restart, so the correction does not change their search, and we did not run them again.

## What is left

Place 38 has never run to its end. With the smaller search it found a real loss after 222 million states and 28 minutes of processor time ([x-forgotten-vote](x-forgotten-vote-in-a-swap.md)).
The fix changes the rule and the model, for a replica that hears a doubted voter. **Every count in this file is from before that fix.** It only adds a round of answers, and the ordinary tests' bounds hold with it.
We stopped the next run of place 38 unfinished, after 51 minutes of processor time and with no failure. No wide bound has run to its end since the fix, so those with `doubts`, places 27 to 41, are worth running on an idle machine.

## Since demotions

[Healing](../healing.md) changed the rule for starts again, and added places 42 to 61. With that rule, the ordinary tests' bounds hold, and so do these:

| Place | Millions of states | Place | Millions of states |
|--:|--:|--:|--:|
| 1 | 12.2 | 42 | 0.6 |
| 2, 3 | 3.7, 12.5 | 43, 44 | 0.6, 7.8 |
| 7 | 0.8 | 48, 49 | 0.4, 0.1 |
| 10, 12 | 9.4, 5.8 | 51, 52 | 2.7, 8.0 |
| 13, 15 | 0.3, 1.2 | 54, 55 | 0.1, 0.6 |
| 22, 23 | 16.6, 3.0 | 56, 57 | 9.4, 8.2 |
| 28 | 0.6 | 58 | 0.1 |
| 34, 35 | 4.5, 0.9 | 61 | 10.3 |

We stopped places 45, 46, 47, 50, 53, 59 and 60 unfinished, after three to five minutes on four cores of a busy machine, with no failure.
Places 62 to 65 have an operator's false word. The first three have run to their end, and we stopped the last after five minutes with no failure.
Place 45 first failed the check of progress, which had assumed that no disk is doubted. It now says so.

These ran to their end on `554173a7`, and hold. They took 47 minutes of processor time, or about 120,000 states a second.

| Place | 4 | 5 | 6 | 8 | 11 | 14 | 16 | 17 | 18 | 19 | 24 | 25 | 27 | 32 | 36 | 37 | 39 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Millions of states | 41.6 | 8.2 | 15.8 | 2.0 | 7.3 | 0.4 | 7.5 | 12.0 | 28.6 | 12.4 | 40.5 | 21.3 | 33.3 | 12.3 | 12.0 | 46.8 | 29.5 |

These ran to their end on `5362233a`, and hold. They took about two and a half hours of processor time. The rule has not changed since.

| Place | 9 | 20 | 21 | 26 | 29 | 30 | 31 | 33 | 40 | 45 | 46 | 47 | 50 | 53 | 59 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Millions of states | 85.4 | 50.3 | 112.3 | 43.1 | 37.4 | 43.7 | 22.8 | 166.8 | 122.9 | 7.9 | 25.6 | 86.2 | 24.5 | 77.5 | 55.8 |

**4 of the 65 places have not run to their end with this rule:** 38, 41, 60 and 65. Only these bounds on their sizes are known:

| Place | Millions of states |
|--:|---|
| 38 | Over 222, where an earlier rule failed |
| 41 | 275.8 with an earlier rule, and without the smaller search |
| 60 | Over 10.0, in 90 s of processor time |
| 65 | Over 0.6, in 12 s of processor time. A search of five minutes did not end either |

## Moves in larger groups, and releases

Places 66 to 80 are for [quorum-3](quorum-3-restart-during-a-repair.md) and the newcomer of [quorum-5](quorum-5-move-within-a-machine.md), and places 81 to 91 were for [releases](../healing.md#a-stopping-voter-releases-a-stalled-one), which have been undone. These ran to their end, and hold:

| Place | 66 | 67 | 68 | 69 | 72 | 76 | 81 | 82 | 87 | 88 | 89 | 91 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Millions of states | 3.0 | 0.7 | 2.0 | 8.2 | 2.3 | 2.0 | 0.7 | 0.1 | 7.7 | 0.9 | 3.5 | 9.6 |

We stopped these after a few minutes on two threads of a busy machine, with no failure: 74 and 75, and 70, 80, 85, 86 and 90 after 54, 22, 20, 16 and 16 million states. Place 84 held in 21.3 million states, but before the rule's last corrections.
The other new places have not been run to their end. `MODEL_SECONDS` stops a search and prints its count.

No earlier wide bound has been run again. By reading, the new rules let a replica start sooner in only one of them, place 53, which has a sound neighbour.

## Test

`crates/consensus/tests/membership/traces.rs` has that trace, which failed before the model was corrected, and the two histories.
`naming_the_last_replica_that_has_a_call_beside_an_unnoticed_rollback_loses_nothing`, in `crates/node/tests/node/names.rs`, loses the calls on the cores, and is expected to fail. Places 38 and 40 are run by hand.
