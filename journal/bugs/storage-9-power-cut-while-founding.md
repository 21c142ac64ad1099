# storage-9: A power cut during `found` or `restore` left nodes that were neither founded nor able to be

**Status:** fixed

## How it showed

After the power cut, `zonedb found` said that the node already belonged to a cluster, and `zonedb status` said that it belonged to none.

## Cause

The node wrote the cluster's id into `identity.toml` before its first map was in the log.

## Fix

It records the cluster only once the map has been synced. A restore's states now outlast the power cut too ([backup-15](backup-15-two-restores-at-once.md)).
A folder that is already in this state holds no data, but looks like one that has lost its log. So it is still refused, and the message now says what to do.

## Test

`a_node_that_loses_power_while_it_is_founded_can_be_founded_again` in `crates/zonedb/tests/cluster/starting.rs`.

## Cost

None.

## Review

An independent review read the order of the two writes, and found no moment at which a power cut leaves the old state. The status stands: only an earlier release can leave such a folder, it holds no data, and the message says to empty it.
