# disks-1: A damaged end of one log, and the loss of a second disk, lost calls

**Status:** fixed

## How it showed

An independent tester of durability (a model) killed two nodes that had committed without the third, flipped a bit in the last batch of one log, and emptied the other disk. The world started by itself without the last call. Zeroing the end of the log lost 40 calls.

## Cause

A start took whatever it could not read at the end of the log for a torn write. Only a node with a shard's single replica wrote the mark that tells the two apart. The replica then vouched for the empty one.

## Fix

[No disk vouches for itself](../no-disk-vouches.md), and every node syncs the mark before it acknowledges. Two files take turns, so a power cut cannot tear both. A log that has lost both is doubted like a copy. The marks now also count in a folder that has moved to another address.

If the last batch and its own mark are both damaged, the disk has gone back by one batch unnoticed, and the first rule covers that.

## Test

`nor_is_damage_to_the_last_batch_after_a_crash` and `a_log_that_has_lost_both_marks_is_doubted_until_its_node_has_stored_that`, in `crates/storage/src/fault_tests/aimed.rs`.

## Cost

Each commit takes two syncs. A copy that was made while its node wrote may end before its mark, and is then set aside at any address. `zonedb dev` and a restore still open such a copy.
