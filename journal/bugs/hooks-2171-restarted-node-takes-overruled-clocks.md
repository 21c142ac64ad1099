# hooks-2171: A node that restarts while the directory is down can take the time of two overruled clocks

**Status:** fixed

## How it showed

An independent tester found it on real processes, while attacking an attempt at [hooks-2120](hooks-2120-two-wrong-clocks-confirm-each-other.md). Of six machines with one replica, two had clocks that jumped an hour ahead, and rightly left that out.
While the directory's node was down, a third node with a right clock restarted. It went by the wrong hour and fired its timers of 600 s, which breaks C9.

## Cause

Since the fix of [hooks-2020](hooks-2020-one-stale-clock-overrules-a-right-one.md), a node whose clock is overruled exchanges heartbeats with one more machine than the directory's. If that machine restarts, it hears only the wrong clocks.
A node that has just started counts them although their own nodes do not go by them.

## Fix

With fewer than three replicas, a node that only asks another for the time has no vote there until its own clock is confirmed. Those that ask are the ones whose clocks have leapt, so they are no fair sample.
The directory's writer still counts them, because every node asks it.

A first version gave them no vote even once they were confirmed. The comparison in [hooks-2120](hooks-2120-two-wrong-clocks-confirm-each-other.md) showed that one stale clock of three was then no longer outvoted.

## Test

In `crates/node/tests/node/clocks.rs`, `a_node_that_restarts_while_the_directory_is_down_does_not_go_by_overruled_clocks` fails without the fix.
`a_node_that_only_asks_for_the_time_has_a_vote_once_its_clock_is_confirmed` covers the fault of the first version. On real processes the tester's case now holds.

## Cost

None. Wrong clocks that share a zone with the node can still outvote it, which is [hooks-2361](hooks-2361-wrong-clocks-are-most-of-a-few.md).
