# hooks-2171: A node that restarts while the directory is down can take the time of two overruled clocks

**Status:** open

## How it showed

An independent tester found it on real processes, while attacking an attempt at [hooks-2120](hooks-2120-two-wrong-clocks-confirm-each-other.md). Of six machines with one replica, two had clocks that jumped an hour ahead, and rightly left that out.
While the directory's node was down, a third node with a right clock restarted. It went by the wrong hour and fired its timers of 600 s, which breaks C9.

## Cause

Since the fix of [hooks-2020](hooks-2020-one-stale-clock-overrules-a-right-one.md), a node whose clock is overruled exchanges heartbeats with one more machine than the directory's. If that machine restarts, it hears only the wrong clocks.
A node that has just started counts them although their own nodes do not go by them.

## Fix

None has been tried. The attempt at hooks-2120 exposed up to eight machines in this way, and has been undone. A node that has just started could give no vote to a clock that has jumped while its own node does not go by it.

## Test

`a_node_that_restarts_while_the_directory_is_down_does_not_go_by_overruled_clocks`, in `crates/node/tests/node/clocks.rs`, is expected to fail. The test after it is its control.

## Cost

None.
