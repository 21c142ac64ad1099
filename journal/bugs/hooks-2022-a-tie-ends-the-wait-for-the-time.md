# hooks-2022: A node that waits for the time takes its own wrong clock when the one machine that it hears restarts

**Status:** fixed

## How it showed

An independent tester found on real processes that [hooks-1680](hooks-1680-miscounted-suspension-passes-for-true-time.md) was not fixed in this case. Of three machines with one replica, one woke an hour ahead while the directory's node was down, and waited.
When that node restarted with a right clock, the first fired its timers of 600 s, which breaks C9. Two machines with two replicas failed alike.

## Cause

The node heard only the directory's machine, whose clock no other had confirmed yet. The wait ends when all have been heard and no majority agrees on another time, so the tie went to the clock that had leapt.

## Fix

After a leap, a node keeps time with two other machines, by the rule in [hooks-2020](hooks-2020-one-stale-clock-overrules-a-right-one.md). One clock against its own then no longer ends the wait.

That left two machines, where the tie still went to the node's own clock. The node has the same input as one that has woken with a right clock, and hears a machine that starts with a wrong one.
So we did not build a rule that prefers the clock that has not leapt, which is wrong in the second case. The node now waits in both, by the second fix of [hooks-2020](hooks-2020-one-stale-clock-overrules-a-right-one.md).

## Test

In `crates/node/tests/node/clocks.rs`, `a_node_that_waits_for_the_time_does_not_take_its_own_when_another_restarts` fails without the first fix, and `nor_does_one_of_two_machines` without the second.
The latter used to demand a write by the other machine's time, and now demands one once the wrong clock is corrected. `nor_does_it_take_the_time_of_a_machine_that_restarts_with_a_wrong_clock` is the other run with the same input.
On real processes with two machines, the timers of 6 zones fired early before the second fix, and none after it.

## Cost

Availability: the node waits on at such a tie while the third machine is down. On two machines, it waits until one of the clocks is corrected.

## Review

An independent tester's review of the first fix is in [hooks-2021](hooks-2021-directorys-node-stops-waiting-for-the-time.md). It found [hooks-2120](hooks-2120-two-wrong-clocks-confirm-each-other.md).
Another independent tester attacked the second fix, as the file of [hooks-2020](hooks-2020-one-stale-clock-overrules-a-right-one.md) says. That tester found that `nor_does_one_of_two_machines` was wrong before, since it demanded a write on input where writing can break C9.

Later, an independent tester compared the final form of the second fix with the earlier code, on real processes. The tester found no wrong time or early timer that the earlier code lacked, and no regression with right clocks and two or three replicas. Most cases ran once.
That review found [hooks-2571](hooks-2571-overruled-node-waits-after-a-suspension.md), which is the price in availability of this fix and that of hooks-2020.
