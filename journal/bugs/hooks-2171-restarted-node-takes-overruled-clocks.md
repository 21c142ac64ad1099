# hooks-2171: A node that restarts while the directory is down can take the time of two overruled clocks

**Status:** fixed within the fault model

[A node now goes only by its own clock](../time.md). A node takes no time from others, and its jury does not depend on whom it hears.
In `crates/node/tests/node/clocks.rs`, see `a_node_that_restarts_while_the_directory_is_down_does_not_go_by_two_wrong_clocks`. The rest of this file is about the earlier design, whose code and tests are in commit `23e19fe7`.

## How it showed

An independent tester found it on real processes, while attacking an attempt at [hooks-2120](hooks-2120-two-wrong-clocks-confirm-each-other.md). Of six machines with one replica, two had clocks that jumped an hour ahead, and rightly left that out.
While the directory's node was down, a third node with a right clock restarted. It went by the wrong hour and fired its timers of 600 s, which breaks C9.

## Cause

Since the fix of [hooks-2020](hooks-2020-one-stale-clock-overrules-a-right-one.md), a node whose clock is overruled exchanges heartbeats with one more machine than the directory's. If that machine restarts, it hears only the wrong clocks.
A node that has just started counts them although their own nodes do not go by them.

## Fix

One attempt was built and undone. With fewer than three replicas, a node that only asked another for the time had no vote there until its own clock was confirmed, except at the directory's writer.
A first version gave it no vote even once it was confirmed. The comparison in [hooks-2120](hooks-2120-two-wrong-clocks-confirm-each-other.md) showed that one stale clock of three was then no longer outvoted.

With the second version, the test and the tester's case passed. But it caused [hooks-2450](hooks-2450-a-node-that-starts-ignores-two-right-clocks.md), in which one wrong clock fires timers early, and that is worse than this bug.
Nor did it cure this one. If the two wrong machines were then killed, or paused for 4 s, their readings counted for a moment before they were dropped. Under 100 calls a second, the node fired 54 to 361 timers early, in 3 of 4 runs with a kill. That was reported as hooks-2451, and is part of this bug.

We have not tried making a node wait while its time is unconfirmed and most of the clocks that it hears contradict it.

## Test

In `crates/node/tests/node/clocks.rs`, `a_node_that_restarts_while_the_directory_is_down_does_not_go_by_overruled_clocks` is expected to fail, and the test after it is its control.
`nor_does_any_other_that_restarts_while_the_directory_is_down` checks that the bug reaches no other machine. `a_node_that_only_asks_for_the_time_has_a_vote_once_its_clock_is_confirmed` covers the fault of the first version.

## Cost

None.

## Review

An independent tester attacked the attempt on real processes, and found hooks-2450 and hooks-2451.
