# gates-3: A moment of failed writes on both remaining nodes stops the world

**Status:** fixed

## How it showed

An independent tester of the newest fixes (a model) killed one node of three, and made writes fail on both others for 2 s. No call had committed 30 s later. The status advised `zonedb stop-waiting`, and nothing was lost.

## Cause

`Node::inherit` did not hand on the logical clock, so the two new cores waited for a roll call of all nodes.

## Fix

The new core takes over the clock, which the failed one has kept running. It also takes over the names from `zonedb stop-waiting`, which the failed disk could neither store nor drop.

## Test

`a_moment_of_failed_writes_on_both_remaining_nodes_does_not_stop_the_world`, in `crates/node/tests/node/bad_disks.rs`.

## Cost

None.
