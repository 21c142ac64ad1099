# x-sent-away-for-a-verdict: In one seed, an edge sent a client away although a gateway was usable

**Status:** open

## How it showed

In a developer's (a model) sweep, `zonedb-sim --focus timed-kicks --seed 96300211` broke L4 on `a46db5e3`. An edge closed a connection with "this gateway cannot reach this player's zone, where the game's `onAdmit` must run". Over 1,000 other seeds of that focus did not show it.

## Cause

It has not been traced, and no fix has been tried. The report resembles [checks-5](checks-5-a-move-needs-the-players-shard.md).

## Test

`a_client_is_not_sent_away_for_a_verdict_while_a_gateway_is_usable`, in `testing/sim/tests/seeds.rs`, runs that seed and is expected to fail.
