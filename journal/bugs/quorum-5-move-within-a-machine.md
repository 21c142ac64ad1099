# quorum-5: A move within a machine, beside a dead machine, leaves the whole world waiting after a power cut

**Status:** open
**Class:** hang or crash

## How it showed

An independent tester of healing (a model) found it on real processes. No zone had committed 45 s after the power cut, in 7 runs of 7, although every shard had two sound voters running.

## Cause

By reading: a new replica counts no witness on its own machine, so it stays doubted. `outvotes_the_silent` wants a majority of the wanted replicas, which have that newcomer in the place of a running voter.

## A fix to try

Let the roll call count the committed voters, and let a newcomer excuse a demoted voter as the voters do.

## Test

[`quorum/5_move_within_a_machine_stops_the_roll_call.py`](../../testing/known-bugs/quorum/5_move_within_a_machine_stops_the_roll_call.py) is expected to fail.
