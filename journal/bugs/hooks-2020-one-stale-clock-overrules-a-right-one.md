# hooks-2020: After a suspension, a node with a right clock takes the time of one stale clock

**Status:** fixed within the fault model

[A node now goes only by its own clock](../time.md). A node takes no time from others, and a paused machine stops writing once it hears one juror whose clock is ahead, stepped or not, or a gateway that was not paused. It asks its jury before it runs a call, and [leads-7](leads-7-paused-machine-dates-calls.md) says what is left.
In `crates/node/tests/node/clocks.rs`, see `a_paused_machine_learns_of_its_pause_from_a_single_peer`, `a_paused_machine_whose_only_peer_has_stepped_does_not_write_by_its_stale_clock` and `a_node_that_wakes_with_a_right_clock_does_not_take_the_time_of_one_stale_clock`. The rest of this file is about the earlier design, whose code and tests are in commit `23e19fe7`.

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

That left the case in which no third clock is heard within those 3 s. The node then has the same input as one that has miscounted a suspension and hears one right clock, which is hooks-1680. So no choice of a time is right in both, and only a wait is.

**The second fix is that wait.** After a suspension of over 10 s, a node writes only by a time that is confirmed: that of a majority of the machines that it asks, or its own if a confirmed clock agrees. One clock against another no longer ends the wait, unless the node has nobody to ask.
The 3 s now apply only after a jump.

**What is left.** The stale machine itself has no sign of its pause. It goes by its own clock until most others outvote it, which one machine cannot do, so the timers that it sets fire early. [hooks-2361](hooks-2361-wrong-clocks-are-most-of-a-few.md) says why we have built no rule for that.

## Test

In `crates/node/tests/node/clocks.rs`, `a_node_that_wakes_with_a_right_clock_does_not_take_the_time_of_one_stale_clock` fails without the first fix, and `nor_does_it_while_the_third_machine_is_down` without the second.
On real processes with one replica and the third machine down, the timers of the waking node's 4 zones fired early before the second fix, and none after it. Those of the stale machine's zones still do. With three replicas, timers still fired early in 10 of 12 zones. An independent tester confirmed that those are the zones that the stale machine writes.
`nor_does_the_paused_machine_write_by_its_stale_clock` shows what is left, and is expected to fail.

Four tests demanded that a node write after hearing one clock against its own, which contradicts the latter test. They still forbid a wrong time for as long as before, and now demand a write once a third machine is heard or a clock is corrected.
They are `a_node_that_wakes_with_a_wrong_clock_and_hears_one_machine_writes_once_two_clocks_agree`, the suspension in `the_directory_s_node_waits_for_the_time_although_it_shares_no_group`, and the two tests whose names begin with `after_a_long_suspension` in `crates/model/src/agreed_time.rs`.

## Cost

Availability: if a node wakes, and its clock and the others that it hears have no majority, its zones wait until another machine is back or a clock is corrected. They used to go on after 3 s. That adds to [hooks-2023](hooks-2023-zones-wait-for-the-time.md).
With fewer than three replicas, the node exchanges heartbeats with more nodes until its clock is corrected.

## Review

An independent tester's review of the first fix is in [hooks-2021](hooks-2021-directorys-node-stops-waiting-for-the-time.md). It found [hooks-2120](hooks-2120-two-wrong-clocks-confirm-each-other.md).

Another independent tester attacked the second fix on real processes, and confirmed what is left. Suspensions of whole clusters of 1, 3, 4 and 12 machines held, and so did restarts on waking. A node asked up to eight machines in those runs, which has since been undone.
With two machines asked again, we reran the cases with one replica. The waking node wrote by no wrong time, and suspensions of 4 and 12 machines and restarts on waking held.
That tester also reviewed the changed tests, and found that none was merely loosened. `nor_does_it_while_the_third_machine_is_down` is stricter. The four that are named above were wrong, since they demanded a write on input where writing can break C9.

Later, an independent tester compared the final form of the second fix with the earlier code, on real processes. The tester found no wrong time or early timer that the earlier code lacked, and no regression with right clocks and two or three replicas. Most cases ran once.
That review found [hooks-2571](hooks-2571-overruled-node-waits-after-a-suspension.md), which is the price in availability of this fix and that of hooks-2022.
