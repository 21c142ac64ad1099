# x-sent-away-for-a-verdict: In one seed, an edge sent a client away although a gateway was usable

**Status:** open

## How it showed

In a developer's (a model) sweep, `zonedb-sim --focus timed-kicks --seed 96300211` broke L4 on `a46db5e3`. An edge closed a connection with "this gateway cannot reach this player's zone, where the game's `onAdmit` must run". Over 1,000 other seeds of that focus did not show it.

## Cause

In that seed the player's zone had no writer, since every node had restarted 1.7 s earlier, and both gateways asked it in vain. The simulator held that the first gateway could by then have gone by its record of the admission.
So, by reading, a gateway that has begun to ask for a verdict does not look at its records again. No fix has been tried. The report resembles [checks-5](checks-5-a-move-needs-the-players-shard.md).

## Test

None shows it now. The seed passes since the tick began to follow the processor's room, which changed every run's timing, and 1,040 new seeds did not show it.
