# hooks-20: A node that was drained and taken away counts as silent for ever

**Status:** fixed

## How it showed

A dead gateway's players went offline after 24 s instead of 18 s, for the rest of the cluster's life.

## Cause

The directory waits longer for a gateway while any node on the map is silent.

## Fix

A node that has been drained and has held nothing for 10 s no longer counts. In return, its answers no longer keep a gateway serving.

## Test

- `but_not_for_a_node_that_was_drained_and_taken_away` (node)

## Cost

None.

## Review

An independent review read the case of a gateway that is cut off with a node before that node is emptied. The directory counts the node for ten more seconds, which outlasts the gateway's hold.
