# replication-18: A new gateway exited when the nodes had come back at each other's addresses

**Status:** fixed

## How it showed

When all nodes moved and every old address was used again, a gateway that was started with them exited in about one move of three.

## Cause

Addresses that were used again were left out of those that the cluster had left. So the move counted as complete at once, and each node named the branch that it had drawn itself.

## Fix

Such addresses now count until the map has been corrected, though they are still dialled. A node also names its branch before it hands a map to another.

## Test

`nodes_that_take_each_others_addresses_name_only_the_branch_that_they_agree_on` in `crates/node/tests/node/relocating.rs`.

## Cost

After such a move, nodes serve no gateway until the map has their new addresses, as after any other. The stored table of incarnations has a list of those addresses at its end.

## Review

An independent review reran the first case on real processes, and it held. It tried no variant.
