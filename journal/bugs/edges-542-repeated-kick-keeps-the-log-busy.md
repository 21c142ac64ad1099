# edges-542: A kick takes a transaction every second for as long as a dead gateway is awaited

**Status:** fixed

## How it showed

Four of 350 seeds of `--focus kicks` had not come to rest 28 s after the last fault (L1). In the two that were traced, a node had been destroyed, so the directory kept a dead gateway on the map for about 20 s after the last fault. Until 8 s after that, each kicked player's zone logged an empty transaction every second.
Those transactions are this bug. That the simulator then missed a picture of the shard may be a fault of its own auditor as well (checks-571).

## Cause

A writer sent a kick only when a transaction committed, and it stored the kick's age anew at each repeat.

## Fix

The age of an undelivered kick stops at 7 s. A writer that has nothing uncommitted and nothing new to store repeats the kick without a transaction. That is safe even for a deposed writer, because the kick has committed.

## Test

`a_kick_that_a_dead_gateway_lacks_is_repeated_every_second_while_the_log_rests` in `crates/shard/tests/shard/leases.rs`.

## Cost

A kick whose delivery took over 7 s is forgotten up to a second later.
