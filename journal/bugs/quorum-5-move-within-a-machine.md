# quorum-5: A move within a machine, beside a dead machine, leaves the whole world waiting after a power cut

**Status:** fixed
**Class:** hang or crash

## How it showed

An independent tester of healing (a model) found it on real processes. No zone had committed 45 s after the power cut, in 7 runs of 7, although every shard had two sound voters running.

## Cause

A new replica counted no witness on its own machine, so beside a dead machine it stayed doubted. `outvotes_the_silent` wanted an undoubted majority of the wanted replicas, which have that newcomer in the place of a running voter.

## Fix

- The roll call [counts the committed voters](../roll-call.md#wanted-replicas-are-no-voters). A newcomer's node must still answer, but its replica may be empty.
- A newcomer counts a witness on its own machine if that is sound. The witness has then caught up since any loss that the two shared. So a drain within a machine ends beside a dead one.

The finder suggested that a newcomer should excuse the demoted voter. We did not take that, since a newcomer is doubted, and the model already shows a loss when a doubted replica does so (`DoubtedExcusesDemoted`).

## Cost

None is known.

## Test

`it_finds_a_wait_for_an_empty_newcomer` in `crates/consensus/tests/roll_call.rs` shows the earlier rule failing in the model. `three_replicas_do_so_beside_an_empty_newcomer` in `crates/node/tests/node/sequences.rs` runs the manual's table during such a move, but was not run without the fix.
The model of memberships holds with the newcomer's rule in place 66, and still finds the loss if an unsound neighbour counts. The finder's script holds (one run).
