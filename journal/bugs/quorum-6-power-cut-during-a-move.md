# quorum-6: A power cut during a move, with one machine lost, stops the healthy machines' zones too

**Status:** open
**Class:** hang or crash

## How it showed

An independent tester of healing (a model) found it on real processes. In 4 runs of 4 the whole world waited. Without a move, the healthy machines' zones went on. The directory begins moves by itself.

## Cause

By reading, the second half of [quorum-5](quorum-5-move-within-a-machine.md): the roll call counts wanted replicas as voters.

## A fix to try

Let the roll call count the committed voters.

## Test

[`quorum/6_power_cut_during_a_move_stops_healthy_zones.py`](../../testing/known-bugs/quorum/6_power_cut_during_a_move_stops_healthy_zones.py) is expected to fail.
