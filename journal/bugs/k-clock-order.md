# k-clock-order: After a restart without some machine, two zones' transactions can be misordered

**Status:** partly fixed
**Class:** wrong answer

## How it showed

A reviewer of the documents and the code (a model) listed it. A member of a guild can then hear lines from outside its membership, against R7. The fault model excepts it.
A developer (a model) showed it on the cores, where a line was stamped 59 s before an expulsion that had committed earlier. It has not been seen on real processes.

## Cause

The logical clock follows the fastest node, so it gains on the wall clocks for as long as it runs. Since [healing](../healing.md), it starts again once a majority of each shard has answered.
It started at the wall clock, or above the logs of those that had answered. In a quiet world those logs are old, so the new clock lost the whole lead, while an absent node had timestamps with it.

## Fix

Each node stores the clock's lead over its confirmed wall clock, once a second, in a record that it writes anyway. The directory's writer starts a new clock with its lead. So the new clock goes on where the old one would be, and is off only by what that wall clock has lost or gained during the outage.
That also holds beside a named node or a clone that still runs the old clock.

| Option | Why not |
|---|---|
| Wait for every node, as release 0.4 did | One dead machine stops the world after a power cut |
| Store a reading, and start some seconds above it | It does not cover a writer that was paused, or a node that runs on. Every quick restart would also add those seconds |
| A returning node waits until the clock has passed its stamps | Not built. No shard could elect before its node has the clock, which slows every power cut. And it does nothing for what has already committed on a named node |

## What is left

The nodes that answer have the same disks, clocks and packets in these histories:

- All lose power for 1 s.
- All lose power for 5 s, and come back with wall clocks that are 4 s late. The absent node has run on for 3 s of that, with the old clock.

Any start that suits the first is too early for the second, and a margin only moves the limit, for a node that runs on is then behind. The lead is also lost with the disk of the directory's writer.

## Cost

The record is up to ten bytes longer, and takes cluster version 4. A restart no longer brings the logical clock back to the wall clock. No game sees it.

## Test

`a_new_clock_keeps_the_lead_that_the_old_one_had_over_the_wall_clocks` in `crates/node/tests/node/stamps.rs` failed without the fix. `a_new_clock_is_not_behind_the_old_one_if_the_wall_clocks_come_back_late` is expected to fail.
