# x-revived-word: A disk that went back revived the naming of a running node, and calls were lost

**Status:** partly fixed

## How it showed

A developer (a model) saw seed 20 of the simulator's `--focus backup` lose a committed entry, on a branch. By our reading of its trace, `stop-waiting` had named C, which was running on an empty disk, and A's disk was copied just then.
Later A and C committed while B lagged. A went back to the copy unnoticed while C was away, and went on with B. The test below loses calls by that history on the cores.

Seed 484 had lost an entry once on an earlier branch. Its trace was not kept, and it passes now, so nothing shows whether that was this bug.

## Cause

The command both writes a disk off and excuses an absent node. The second part was stored for every named node. For one that was running it lapsed at the next heartbeat, but stayed on the disk for up to a second.

## Fix

A node that is up and in touch is not excused, so nothing about it is stored. Its disk is written off in memory alone.

## Test

`a_disk_that_has_gone_back_does_not_revive_the_naming_of_a_running_node`, in `crates/node/tests/node/old_disks.rs`.

## Cost

None. The name of a node that is really away is still stored, so that the others can restart without it. An unnoticed rollback can revive that one, which is the second case in [the guarantees](../../docs/guarantees.md#disks).
