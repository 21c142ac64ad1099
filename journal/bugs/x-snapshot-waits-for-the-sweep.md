# x-snapshot-waits-for-the-sweep: A new subscription waited a round of the sweep for each of its steps

**Status:** fixed

## How it showed

A benchmark showed that [the second set of fixes](../cost-of-the-second-fixes.md) had raised the median wait for a snapshot from 60 to 256 ms.

## Cause

Those fixes gave a snapshot two more steps: a closing, and more often a new mirror. Each takes milliseconds, but only the connection's next turn in the sweep noticed that it was done. On a busy gateway, turns are 72 ms or more apart.

## Fix

A connection whose snapshot waits for a mirror or a closing is queued for a turn when that comes.

## Test

`a_snapshot_follows_its_mirrors_and_its_closing_without_waiting_for_the_sweep` in the gateway's `cuts`. On its virtual clock the wait fell from 127 ms to under 15 ms. On `world.toml`, the median fell [from 222 to 42 ms](../cost-of-the-third-fixes.md).

## Cost

None.
