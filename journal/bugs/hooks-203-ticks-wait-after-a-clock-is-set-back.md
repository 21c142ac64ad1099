# hooks-203: After a clock has been set back, ticks wait for as long as it went back

**Status:** fixed within the fault model

[A node now goes only by its own clock](../time.md). No tick runs by a clock that has stepped by over 5 s and is not confirmed, even on one machine, so none waits when it is corrected. A time that an operator accepts is outside the fault model.
In `crates/node/tests/node/clocks.rs`, see `a_tick_carries_on_after_most_clocks_or_the_only_one_have_been_fast`. The rest of this file is about the earlier design, whose code and tests are in commit `23e19fe7`.

## The wait that stays

A zone has run its ticks up to noon, and an accepted time then says eleven. Either the clocks were ahead and have been corrected, or they were right and have been set back by mistake.
The zone has the same input in both, and in both those periods have had their runs, so T1 forbids another. Likewise, a call that was born before a forgotten session may be new or resent, and C5 forbids running it.
`a_tick_carries_on_once_the_clocks_of_a_world_that_has_run_ahead_are_corrected`, in `crates/node/tests/node/limits.rs`, is expected to fail.

## How it showed

A clock ran a minute fast for over a minute, and was corrected. The zone's ticks did not run for that minute. Release 0.2.0 said that a tick then "carries on from the new time and does not wait".

## Cause

The fix of [hooks-4](hooks-4-clock-jump-repeats-a-period.md) skips every period in which the tick has taken effect.

## Fix

A node ignores a jump of its wall clock by over 10 s, forward or back, while most of the other nodes that it hears have kept its old time. It carries that time forward by its steady clock.
So one wrong machine no longer makes ticks wait, and no longer moves `ctx.now` or fires timers early.

A node that *starts* with a wrong clock, or keeps one for over a day, has no old time to go by. It reports that most nodes agree on a time over 10 s from its own, and the directory then moves its writers to other replicas.
It keeps its replicas, and writes only what no other node can. Since the second fix of [hooks-853](hooks-853-wrong-clock-writes-while-a-node-is-away.md) it goes by the majority's time when it does.

**What is left** is a wrong time that no majority contradicts, as in a cluster on one machine, and a jump of up to 10 s.
Once a zone has run ticks under such a clock, no fix is possible that keeps T1. Every period that the corrected clock shows has had its run. A further run must therefore repeat a period, or come before its period begins, or be given a `ctx.now` from the past, by which its timers would fire early.
A zone also cannot tell a corrected clock from one that has just gone wrong. A wait is the least harm, since a repeated period pays out twice, so the fix of hooks-4 stays.

A later attempt let a tick skip only the latest period in which it had run, so that its next run was never over one period away. The wait ended, and `no_period_runs_again_whichever_way_the_clock_jumps` failed, with the tests of rows that cross borders.
Keeping a node's time from ever going back would end the wait too, but one moment of a clock a year ahead would then leave `ctx.now` wrong for a year.

The wait covers only the periods that have run, and `zonedb status` lists it. Publishing the tick under a new name ends it at once.

## Test

In the node's tests: `a_tick_carries_on_after_its_writer_s_clock_alone_has_been_fast_for_long`, `a_tick_carries_on_while_its_writer_s_clock_alone_is_set_back` and `a_node_follows_a_jump_of_its_clock_unless_most_others_have_kept_its_old_time`.

For a wrong start: `a_tick_carries_on_after_one_node_has_started_with_a_fast_clock_and_kept_it_for_long` (node), in which no tick ran before the fix, and `a_node_with_a_wrong_clock_keeps_its_replicas_and_writes_only_what_no_other_can` (directory).

In `crates/shard/tests/shard/ticks.rs`: `a_tick_carries_on_after_a_clock_that_was_fast_for_long_has_been_corrected`, which is expected to fail, and `a_tick_waits_only_for_the_periods_that_it_has_run_and_not_at_all_under_a_new_name`.

## Cost

If every node's clock is wrong by over 10 s, a correction takes effect only once half of the other nodes have had it too. Protocol between servers: one more flag in each packet between nodes.
While a node's clock is contradicted, the other nodes carry its writers' load. Each node's report has one more flag.
A fault test that makes one node's clock jump now reaches a zone's logic only if other nodes' clocks are wrong too.
C9 has an exception that release 0.2 lacked, and its row states it. A timer does not go by a jump that only its own node's clock has made. By that one clock it may then fire early or late.
The fix stays because the old bug was worse: one wrong machine fired timers early by every other clock, and stopped its zones' ticks after its correction.

## Review

An independent tester attacked the fix on real processes, and found [hooks-853](hooks-853-wrong-clock-writes-while-a-node-is-away.md). With wrong clocks on two nodes of three, the right node gives up its writers, so timers fired early in 6 of 6 zones, against 4 of 6 before the fix.
A second attack found [hooks-932](hooks-932-corrected-clock-has-no-vote.md).
