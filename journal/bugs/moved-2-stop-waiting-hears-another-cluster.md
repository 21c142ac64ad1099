# moved-2: `stop-waiting` took another cluster's node for the lost one

**Status:** fixed

## How it showed

An independent tester of the operator's tools (a model) gave one of a world's machines to a new world with the same secrets, and restarted the first world. That waited for the machine, and `zonedb stop-waiting` refused to name it, because it answered.

## Cause

The fix of [shift-4](shift-4-stop-waiting-names-an-avoided-node.md) asks the node over a connection that knew no cluster id, and compared only the node's id. A default id comes from the address.

## Fix

That connection has the cluster's id, so a node of another cluster refuses it.

## Test

`fencing::stop_waiting_names_a_node_whose_id_and_address_another_cluster_has_taken`.

## Cost

None.
