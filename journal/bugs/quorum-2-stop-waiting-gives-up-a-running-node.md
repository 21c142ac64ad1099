# quorum-2: `stop-waiting` gave up a node that ran and answered, and calls were then lost

**Status:** fixed

**Class:** lost data

Found by an independent tester of replication (a model).

## How it showed

Node 3 was demoted, node 2 was cut off from the other nodes but not from operators, and node 3 returned. The status showed node 2 as up, and advised `zonedb stop-waiting 2 --for-good`, which succeeded.
Node 3 then died and node 1's disk went back. Node 2, which had never restarted, let the world go on without about 140 confirmed calls.

## Cause

`StallCause::nodes_to_write_off` listed two kinds of node: those whose folders are in doubt, and those that the reporting node cannot reach. The command waived its refusal of a running node for both.

## Fix

- The command waives its refusal only for `folders_to_write_off`, which is the first kind. That also covers the absent nodes of a `Doubted` stall, and a node whose disk has failed.
- `--for-good` refuses every node that answers, since a folder that one shard doubts may be sound in another.
- The status, its check and the console advise no command that names a node which has answered. That includes the wait for the logical clock.

A node's own log cannot know who answers an operator, so it still gives the command, which then refuses. Nothing can detect a node that runs out of the operator's reach too, so the manual and the advice now say to make sure that the node has stopped.

## Cost

An operator must stop a cut-off node before giving it up.

## Test

The model of memberships allowed no unnoticed disk after `--for-good`, so it could not find this. Its new bound `GIVEN_UP` allows one, and holds in 168,866 states if the named voter has stopped. `it_finds_a_voter_that_is_given_up_while_it_runs` finds the loss if that voter runs on.
The other bounds are unchanged.

`a_demoted_machine_takes_the_place_of_one_that_is_gone_for_good`, in `crates/zonedb/tests/cluster/reshaping.rs`, now first cuts the second machine off. `no_advice_gives_up_a_node_that_answers` is in `crates/operator/src/status.rs`.
Neither was run without the fix. The finder's script failed before the fix, and holds.
