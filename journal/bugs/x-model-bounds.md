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

**Place 40 loses an entry,** after 208 million states. It takes three faults of one machine, and a waiver:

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

It resembles the fault model's exception for an unnoticed rollback together with `stop-waiting`. Nobody has checked that, or tried the history on the server.

## What is left to try

Decide whether that history is within the fault model, and run place 38 to its end.

## Test

Place 40 of `WIDE` fails after about 15 minutes, and is run by hand.
