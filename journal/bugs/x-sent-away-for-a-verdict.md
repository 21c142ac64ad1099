# x-sent-away-for-a-verdict: In one seed, an edge sent a client away although a gateway was usable

**Status:** fixed

## How it showed

In a developer's (a model) sweep, `zonedb-sim --focus timed-kicks --seed 96300211` broke L4 on `a46db5e3`. An edge closed a connection with "this gateway cannot reach this player's zone, where the game's `onAdmit` must run". Over 1,000 other seeds of that focus did not show it.

## Cause

The simulator was wrong. The client was new, and every node had restarted 1.7 s earlier, so its zone had no writer. L4 lets such a client be sent away.
The simulator takes a shard for reachable if it has lately committed, and dates a commit by when it is first fed. Two transactions from just before the restart were fed 0.9 s after it, so no gap between commits reached a second.

Our first reading was that a gateway does not look at its records of admissions again. That was wrong: it does so at every turn, and this client had none.

## Fix

A shard does not count as reachable during an outage of its own, in which the checker requires it to refuse calls (C8). With only that change, the seed passes on `a46db5e3`.

## Test

`a_shard_is_not_reached_during_its_outage_whatever_has_just_been_fed`, in `testing/sim/src/continuity.rs`.
