# hooks-2022: A node that waits for the time takes its own wrong clock when the one machine that it hears restarts

**Status:** partly fixed

## How it showed

An independent tester found on real processes that [hooks-1680](hooks-1680-miscounted-suspension-passes-for-true-time.md) was not fixed in this case. Of three machines with one replica, one woke an hour ahead while the directory's node was down, and waited.
When that node restarted with a right clock, the first fired its timers of 600 s, which breaks C9. Two machines with two replicas failed alike.

## Cause

The node heard only the directory's machine, whose clock no other had confirmed yet. The wait ends when all have been heard and no majority agrees on another time, so the tie went to the clock that had leapt.

## Fix

After a leap, a node keeps time with two other machines, by the rule in [hooks-2020](hooks-2020-one-stale-clock-overrules-a-right-one.md). One clock against its own then no longer ends the wait.

**What is left.** If only two machines hold replicas, the tie still goes to the node's own clock. The node has the same input as one that has woken with a right clock, and hears a machine that starts with a wrong one.
To wait is right in both, but would stop the zones until an operator had set a clock. We have not tried preferring the clock that has not leapt, which is wrong in the second case.

## Test

In `crates/node/tests/node/clocks.rs`, `a_node_that_waits_for_the_time_does_not_take_its_own_when_another_restarts` fails without the fix. `nor_does_one_of_two_machines` shows what is left, and is expected to fail.
On real processes the tester's case now holds, and the case of two machines still fails.

## Cost

The node waits on at such a tie while the third machine is down.

## Review

An independent tester's review is in [hooks-2021](hooks-2021-directorys-node-stops-waiting-for-the-time.md). It found [hooks-2120](hooks-2120-two-wrong-clocks-confirm-each-other.md).
