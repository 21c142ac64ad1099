# hooks-2120: Two clocks of six that jump alike confirm each other, and timers fire early

**Status:** fixed

## How it showed

An independent tester found it on real processes, while attacking the fix of [hooks-2020](hooks-2020-one-stale-clock-overrules-a-right-one.md), which caused it. Clocks were shifted by a preloaded library.
Of six machines with one replica, one had its wall clock jump an hour ahead, and rightly left that out. A second did the same 8 s later, went by the wrong hour, and fired its timers of 600 s, which breaks C9.

## Cause

After a leap of its clock, a node asked only two other machines for the time. One wrong clock among them made a majority with its own, although four of six were right.

## Fix

With fewer than three replicas, a node now asks up to eight other machines, chosen as before. A node that is about to be outvoted asks them too. Otherwise three wrong clocks that asked it would be most of those that it hears.

We rejected giving no vote to a clock that has jumped while its own node does not go by it. After a step of all clocks, no node would be the first to go by it. Nor would that cover two machines that miscount a suspension alike.

The limit of eight keeps a step of all clocks from connecting every pair of nodes. So where over nine machines hold replicas, the vote is still that of the machines that a node hears, as it is with three replicas.
Five clocks that leap alike can win it there, which [the guarantees](../../docs/guarantees.md) say.

## Test

In `crates/node/tests/node/clocks.rs`, `two_clocks_of_six_that_leap_alike_do_not_confirm_each_other` and `three_such_clocks_of_eight_do_not_outvote_a_node_that_they_ask` fail without the fix.
`a_leap_of_all_six_clocks_is_followed` checks that a step of all clocks still settles.
On real processes the tester's case now holds, as do its variants with five machines, with two replicas, with both jumps at once and with a miscounted suspension.

## Cost

With fewer than three replicas, a node exchanges heartbeats with up to eight more nodes, where it was two, until its clock is corrected.
Machines that are down count among those that it asks. So a node with a wrong clock waits while over half of up to eight are down, and a confirmed time yields only to most of those machines, not to most of those that are up.

## Review

Nobody but its author has attacked this fix yet.
