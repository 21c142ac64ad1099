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

## What is left to try

Run places 38 to 41 to their end. They have an unnoticed disk through a whole move, or an unnoticed clone among further faults. Place 41 was stopped after 15 minutes on a busy machine, with nothing found.

## Test

None shows it.
