# x-early-answer: A disk that was about to be doubted vouched for one that had gone back unnoticed

**Status:** fixed

## How it showed

A developer (a model) saw seed 195 of the simulator's `--focus shedding` lose a committed entry, on a branch. Two nodes committed while the third was cut off, and both their disks then went back.
The third could show that of the first disk, but not of the second. The fault model promises a wait there, and the second went on with the third.

## Cause

A starting replica answered inquiries before its peers had said what they knew of its disk. It answered as undoubted, and was doubted half a millisecond later. The asker kept the first answer.

## Fix

A starting replica answers only once its disk is doubted or its peers have checked it, which is also when it may itself go on. The model of memberships had assumed that, since a noticed loss is doubted there from the first step.

An adopted folder learns of some doubts only with the answers to its own inquiry, and can still answer before those. That takes a false adoption beside an unnoticed rollback, and belongs to [replication-1046](replication-1046-replacing-two-machines-at-once.md).

## Test

`a_disk_that_has_yet_to_be_checked_does_not_vouch_for_one_that_has_gone_back_unnoticed`, in `crates/node/tests/node/names.rs`, gave the shard two histories without the fix.
Two tests in `old_disks.rs` had relied on the early answer. Their restarted replicas now wait beside the adopted folder in the shards where it is doubted, as the manual says, so their operator names it too.

## Cost

When several nodes start together, an inquiry may have to be repeated, 200 ms later.
