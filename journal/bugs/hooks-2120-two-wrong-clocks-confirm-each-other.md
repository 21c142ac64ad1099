# hooks-2120: Two clocks of six that jump alike confirm each other, and timers fire early

**Status:** fixed within the fault model

[A node now goes only by its own clock](../time.md). The map fixes a jury of up to nine machines, and clocks that have all stepped confirm nothing.
In `crates/node/tests/node/clocks.rs`, see `a_few_clocks_that_step_alike_do_not_confirm_each_other_or_stop_the_rest`. The rest of this file is about the earlier design, whose code and tests are in commit `23e19fe7`.

## How it showed

An independent tester found it on real processes, while attacking the fix of [hooks-2020](hooks-2020-one-stale-clock-overrules-a-right-one.md), which caused it. Clocks were shifted by a preloaded library.
Of six machines with one replica, one had its wall clock jump an hour ahead, and rightly left that out. A second did the same 8 s later, went by the wrong hour, and fired its timers of 600 s, which breaks C9.

## Cause

After a leap of its clock, a node asks only two other machines for the time. One wrong clock among them makes a majority with its own, although four of six are right.

## Fix

The first attempt was built and undone. With fewer than three replicas, a node asked up to eight other machines, and so did a node that was about to be outvoted. The tests then passed, and so did the tester's case and its variants.
But another independent tester found that it caused [hooks-2170](hooks-2170-a-dead-witness-prevents-a-vote.md), which needs only one paused machine and one that is down. It also widened [hooks-2171](hooks-2171-restarted-node-takes-overruled-clocks.md), and made zones wait in more cases. That was worse than this bug, which needs two clocks that are wrong alike.

We rejected giving no vote to a clock that has jumped while its own node does not go by it. After a step of all clocks, no node would be the first to go by it. Nor would that cover two machines that miscount a suspension alike.

The second attempt was built and undone too. A node whose clock had leapt asked up to eight other machines, but one that was about to be outvoted asked none, so hooks-2170 did not return.
Those that were asked were protected by the rule of [hooks-2171](hooks-2171-restarted-node-takes-overruled-clocks.md): a node that only asked had no vote until its clock was confirmed.
A machine that was asked and did not answer still counted. Otherwise a few wrong clocks that were cut off from the rest would have been a majority again. The tests and the tester's case passed.

We compared the old and the new rules on the nodes' cores, in 600 random runs with 2 to 7 machines and 1 to 3 replicas. Up to half of the clocks jumped ahead or back, miscounted a suspension, stood still or started wrong, while up to two machines were down and one restarted.
The new rules were those of this bug, hooks-2020, hooks-2171 and hooks-2360 together. They kept a node from writing by a wrong time in 70 runs. They let another node do so in 6, in each of which exactly half of the clocks were wrong alike, and some node did so under the old rules too.
In 28 runs a node waited that used to serve. Every run recovered once all clocks were right. Some node still wrote by a wrong time in 192 runs, against 248. In 141 of them a machine's clocks had stood still. The comparison also found [hooks-2361](hooks-2361-wrong-clocks-are-most-of-a-few.md). Its figures do not describe the present rules.

An independent tester then found that the rule of hooks-2171 caused [hooks-2450](hooks-2450-a-node-that-starts-ignores-two-right-clocks.md), and that asking eight machines caused [hooks-2452](hooks-2452-dead-machines-stop-every-live-zone.md).
So we built a version that asked eight without that rule. On real processes, this bug's case and those of hooks-2170 and hooks-2450 held. But hooks-2171 reached more machines: one that had been safe fired its timers early after a restart.
The second test below failed too. That version traded one wrong answer for another and kept hooks-2452, so a node asks two machines again.

## Test

In `crates/node/tests/node/clocks.rs`, `two_clocks_of_six_that_leap_alike_do_not_confirm_each_other` and `three_such_clocks_of_eight_do_not_outvote_a_node_that_they_ask` are expected to fail.
`a_leap_of_all_six_clocks_is_followed` checks that a step of all clocks settles.

## Cost

None.

## Review

Independent testers attacked both attempts on real processes, and found the bugs that are named above.
