# hooks-2020: After a suspension, a node with a right clock takes the time of one stale clock

**Status:** partly fixed

## How it showed

An independent tester found it on real processes, while attacking the fix of [hooks-1680](hooks-1680-miscounted-suspension-passes-for-true-time.md), which caused it. Clocks were shifted by a preloaded library.
Of three machines with one replica, two stood still for 40 s. One counted that rightly. The directory's did not, and its wall clock was stepped 9 s after it woke.
The first set timers by a time that was 40 s behind, although its own clock and the third were right. They fired early, which breaks C9.

## Cause

After a suspension, a node takes the time of a confirmed clock if it hears no majority. With one replica it heard only the directory's machine, whose stale clock still passed for confirmed.

## Fix

With fewer than three replicas, a node whose clock has leapt keeps time with two other machines, until it goes by its own clock again and has stopped waiting. One is that of the directory's writer.
It chooses among the nodes that hold replicas and are not being drained, since any other may be gone for good. With three replicas, its groups already give it two.
And a node waits 3 s for more clocks before it writes by a time that is neither its own clock's nor that of a majority. So it does not matter which of the two is heard first.

We rejected letting a time lapse when the clock that showed it is no longer confirmed. A node with a wrong clock would then go back to it whenever the directory's node restarted.
We also rejected asking every node, because a step of all clocks would make every pair of nodes connect.

**What is left.** If no third clock is heard within those 3 s, the node still takes the stale time, until a third is heard or the stale clock is stepped. Before the fix of hooks-1680, only the stale machine's zones went by it.
The node has the same input as one that has miscounted a suspension and hears one right clock, which is hooks-1680. Only a wait is right in both, and it would stop zones whenever a clock was wrong while one of three machines was down.

## Test

In `crates/node/tests/node/clocks.rs`, `a_node_that_wakes_with_a_right_clock_does_not_take_the_time_of_one_stale_clock` fails without the fix. `nor_does_it_while_the_third_machine_is_down` shows what is left, and is expected to fail.
`after_a_long_suspension_one_confirmed_clock_overrules_a_node_only_if_no_other_is_heard_for_3_s` in `crates/model/src/agreed_time.rs` covers the 3 s. It replaces a case which expected that time at once.
On real processes the tester's case now holds, and the case with the third machine down still fails.

## Cost

A node that wakes with a wrong clock, and hears no majority, serves 3 s later. With fewer than three replicas, it exchanges heartbeats with up to two more nodes until its clock is corrected.

## Review

An independent tester's review is in [hooks-2021](hooks-2021-directorys-node-stops-waiting-for-the-time.md). It found [hooks-2120](hooks-2120-two-wrong-clocks-confirm-each-other.md).
