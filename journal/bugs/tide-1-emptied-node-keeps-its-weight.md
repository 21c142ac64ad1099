# tide-1: A node that was emptied while it was slow is given no busy zone again

**Status:** open
**Class:** other broken promise

## How it showed

An independent tester of calls and placement (a model) found it on real processes. A slow node was drained and mended, or was dead for longer than `--repair-after`, or was replaced at its address. After 90 s it had no replica, where it had had six, and `zonedb status --check` passed. It takes zones that each use 2% of a core or more.

## Cause

`Placer::plan` gives `Weights::update` only the nodes that have replicas, so an empty node keeps its weight. A busy shard goes only to a node of sound weight. `relief` and `rescue_heavy_writers` also consider only nodes that hold shards.

## A fix to try

Update the weight of every node that reports, with an idle load if it has no shards.

## Test

[`tide/1_healed_node_gets_no_replicas.py`](../../testing/known-bugs/tide/1_healed_node_gets_no_replicas.py) is expected to fail. It takes three minutes, so it runs only by hand.
