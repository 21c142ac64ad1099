# tools-13: A restore waits for a founding that a power cut has undone, and then says that the world is restored

**Status:** fixed

## How it showed

An independent tester of the operator's tools (a model) cut the power just as a restore founded its cluster. The command was silent for 300 s, and then said that the world was restored.

## Cause

A node confirms a founding before any has stored the map, and the command took nodes without a map for a passing state.

## Fix

`Operator::wait_founded` founds again whenever every seed is of no cluster, and says what it waits for. `restore` and `found` both use it. Confirming only after a sync was rejected, since a lost disk undoes a founding too.

## Test

`backup::mishaps::a_founding_that_is_undone_is_made_again`.

## Cost

A restore keeps the shards' states in memory until the cluster is ready. It notices an undone founding after about 10 s.
