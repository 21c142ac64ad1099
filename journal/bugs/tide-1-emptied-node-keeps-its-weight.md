# tide-1: A node that was emptied while it was slow is given no busy zone again

**Status:** fixed
**Class:** other broken promise

## How it showed

An independent tester of calls and placement (a model) found it on real processes. A slow node was drained and mended, or was dead for longer than `--repair-after`, or was replaced at its address. After 90 s it had no replica, where it had had six, and `zonedb status --check` passed. It takes zones that each use 2% of a core or more.

## Cause

`Placer::plan` gives `Weights::update` only the nodes that have replicas, so an empty node keeps its weight. A busy shard goes only to a node of sound weight. `relief` and `rescue_heavy_writers` also consider only nodes that hold shards.

## Fix

A node without shards may earn its weight back like any other. It does not count towards what is usual, and its weight does not fall.

## Test

`a_node_that_was_emptied_while_it_was_slow_is_filled_again_once_it_is_quick` in the directory's `weights`. It failed with the fix taken out, and the script that showed the bug on real processes no longer does.
