# gates-3: A moment of failed writes on both remaining nodes stops the world

**Status:** open

## How it showed

An independent tester of the newest fixes (a model) killed one node of three, and made writes fail on both others for 2 s. No call had committed 30 s later. The status advised `zonedb stop-waiting`, and nothing was lost.

## Cause

By reading, `Node::inherit` does not hand on the logical clock, so the two new cores wait for a roll call of all nodes.

## Fix

None has been tried. The failed core keeps its clock running, so the new one could take it over.

## Test

`a_moment_of_failed_writes_on_both_remaining_nodes_does_not_stop_the_world`, in `crates/node/tests/node/bad_disks.rs`, is expected to fail.

## Cost

None, since nothing has changed.
