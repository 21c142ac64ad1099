# hooks-1360: One wrong machine with several nodes makes nodes with right clocks go by its time

**Status:** fixed

## How it showed

An independent tester of the fix of [hooks-853](hooks-853-wrong-clock-writes-while-a-node-is-away.md) found it on real processes. One machine of three was an hour fast, and had half of the nodes.
With 2, 1 and 1 nodes, all restarted, the third machine 3 s late. The second machine's node then wrote with a `ctx.now` that was an hour ahead, and 5 of 6 timers of 30 minutes fired at once (C9).
With 4, 2 and 2 nodes, only the wrong machine restarted. At the next failover, 10 or 11 of 16 timers fired, and every live node was shown as `WRONG CLOCK`.

## Cause

Votes were counted for each node, among those that share a group. A node shares none with the other nodes of its own machine, so it could hear 4 wrong clocks of 7 where the cluster had 4 of 8.
And those four were one clock. Also, a node that had taken the time of the first clocks that it heard kept that time when later ones made it a tie.

## Fix

Each `--machine` name has one vote, which is the latest reading from any of its nodes. A node's own clock is the vote of its machine.
That holds for the time that a node goes by, for a jump of its clock, and for `WRONG CLOCK`. So one machine can neither outvote another nor confirm its own time.
A node that has only guessed the time from the first clocks heard goes back to its own clock when they are no longer most.

## Test

In `crates/node/tests/node/clocks.rs`, `the_nodes_of_one_machine_do_not_outvote_a_node_that_starts_with_them` and `a_machine_with_most_of_the_nodes_has_one_vote` fail without the fix.
`the_time_of_the_first_clocks_heard_is_given_up_at_a_tie` in `crates/model/src/agreed_time.rs` covers the guess.

## Cost

Nodes that share a `--machine` name no longer check each other's clocks, even if the name is a rack's and they are on different hosts. So in a cluster with only one such name, each node goes by its own clock.
Two wrong machines of three outvote the third, however many nodes that one has.
