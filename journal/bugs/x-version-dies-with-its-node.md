# x-version-dies-with-its-node: A running zone refused calls, because no running node had its version of the shared tables

**Status:** partly fixed
**Class:** hang

## How it showed

A developer (a model) found that seed 185 of the simulator's `--focus shared-outage` breaks L3 on `c380d06d`. For as long as the shared shard was stopped, running zone 2 refused the calls that read a shared table, and those in line behind them. It has not been shown on real processes.

## Cause

One node wrote both the shared shard and zone 2. It made version 18, announced it, and logged a transaction of zone 2 that used it. It failed within that millisecond, with a second node of the shared shard, before any node could ask it for the changes.
The zone's next writer had version 12, like every running node, and may not go back to that (D2).

SH4 says that zones go on with their node's copy, and its exception is only for a world in which no node has one. So the product was wrong, and the checker is unchanged. Release 0.5 fetches versions in the same way.

## Fix

The node that makes a version now sends its first page to all others unasked, before the announcement, and so before any entry of a zone that uses it. A page has 128 KiB, which is all of an ordinary call's change.
Nodes already took such a page from anybody, so the protocol is the same. Seed 185 cannot confirm the fix, which moves its schedule.

## Cost

Each node is sent the page that it would have asked for, a round trip sooner. The page is wasted on a node that has missed the version before. We did not measure that.

## What is left

A version of several pages, as from a large `zonedb share`, can still be lost in this way while it is being fetched. So can one whose first page is lost, or is not taken because the nodes are behind. The zone then waits for the shared shard, or for a node that has the version.
To close that, a zone could use a version only once most of its own replicas' nodes have it. That needs a new message, and delays every version, so it was not tried.

## Test

`a_version_that_zones_may_have_used_outlives_the_node_that_made_it`, in `crates/node/tests/node/slow_links.rs`, was seen to fail without the fix. `so_does_a_version_of_several_pages` is expected to fail.
