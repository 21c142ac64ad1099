# hooks-2120: Two clocks of six that jump alike confirm each other, and timers fire early

**Status:** open

## How it showed

An independent tester found it on real processes, while attacking the fix of [hooks-2020](hooks-2020-one-stale-clock-overrules-a-right-one.md), which caused it. Clocks were shifted by a preloaded library.
Of six machines with one replica, one had its wall clock jump an hour ahead, and rightly left that out. A second did the same 8 s later, went by the wrong hour, and fired its timers of 600 s, which breaks C9.

## Cause

After a leap of its clock, a node asked only two other machines for the time. One wrong clock among them made a majority with its own, although four of six were right.

## Fix

One attempt was built and undone. With fewer than three replicas, a node asked up to eight other machines, and so did a node that was about to be outvoted. The tests then passed, and so did the tester's case and its variants.
But another independent tester found that it caused [hooks-2170](hooks-2170-a-dead-witness-prevents-a-vote.md), which needs only one paused machine and one that is down. It also widened [hooks-2171](hooks-2171-restarted-node-takes-overruled-clocks.md), and made zones wait in more cases. That was worse than this bug, which needs two clocks that are wrong alike.

We rejected giving no vote to a clock that has jumped while its own node does not go by it. After a step of all clocks, no node would be the first to go by it. Nor would that cover two machines that miscount a suspension alike.

The fix of hooks-2020 is kept, because the bugs that it cures need only one wrong clock. What is left to try is to ask more machines, but not to count one that is asked only for the time and does not answer.

## Test

In `crates/node/tests/node/clocks.rs`, `two_clocks_of_six_that_leap_alike_do_not_confirm_each_other` and `three_such_clocks_of_eight_do_not_outvote_a_node_that_they_ask` are expected to fail.
`a_leap_of_all_six_clocks_is_followed` checks that a step of all clocks settles.

## Cost

None.
