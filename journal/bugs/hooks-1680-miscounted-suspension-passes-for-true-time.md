# hooks-1680: A suspension that the operating system miscounts passes for true time, and timers fire early

**Status:** fixed

What was left of it was [hooks-2022](hooks-2022-a-tie-ends-the-wait-for-the-time.md), which is fixed. The fix caused [hooks-2020](hooks-2020-one-stale-clock-overrules-a-right-one.md) and [hooks-2023](hooks-2023-zones-wait-for-the-time.md), which are partly open.
Since then, a node that wakes no longer goes by one clock against another, as described below, but waits. The test of that has been replaced, as the file of hooks-2020 says.

## How it showed

An independent tester found it on real processes, while attacking the fix of [hooks-1580](hooks-1580-suspension-is-taken-for-a-jump.md). One of three machines was down. Another was suspended for 5 s, and woke with its wall clock and its boot clock both an hour ahead.
Its timers of 600 s fired within 22 s, which breaks C9. With one replica no machine need be down. The suspension was emulated, by a stop signal and a preloaded library.

## Cause

That fix caused it. It takes the span that the boot clock reports for true, and keeps the node's time as confirmed. But a machine can measure a suspension by its hardware clock, and then a wrong one spoils both clocks alike.
Release 0.2 fires timers early after any such jump.

## Fix

After a counted suspension of over 10 s, a node drops its readings of other clocks, no longer counts its time as confirmed, and decides as it does at a start. It takes the time of most clocks, or else that of a confirmed one.
Unlike a node that starts, it begins no transaction until other machines have been heard, by the rule in [hooks-1580](hooks-1580-suspension-is-taken-for-a-jump.md), which also has a table of the cases.
It still goes on by its own clock alone if it has no other machine to ask, or if it has heard them all and neither a majority nor a confirmed clock shows another time.
A node that hears nobody has the same input after a suspension of an hour as after one of 5 s that was counted as an hour, so to wait is all that is right in both.

We rejected taking the counted span back if another clock shows the old time. After a long suspension that is also miscounted, no clock shows either time.

Two limits follow from C9 itself. A node whose time no other clock has confirmed or overruled, as in a cluster on one machine, has only its own clock. And a span that is wrong by up to 10 s is within the tolerance.

## Test

In `crates/node/tests/node/clocks.rs`, `so_does_one_whose_operating_system_counts_that_jump_as_a_suspension` was expected to fail, and now passes with the same body.
`a_node_that_wakes_with_a_wrong_clock_writes_by_the_time_of_the_one_machine_that_it_hears` and `nor_does_one_that_is_told_of_a_suspension_rightly_or_wrongly` fail without the fix too.
`after_a_long_suspension_a_node_decides_as_at_a_start_once_it_has_heard_enough_clocks` in `crates/model/src/agreed_time.rs` covers the choice of time.

On real processes, with a preloaded library, machines woke an hour ahead after 5 s or 20 s: one of three with another down, one with a zone's only replica, and two of five with three down.
From 4 to 9 timers fired early in each case before the fix, and none after it.

## Cost

Availability: after a suspension of over 10 s, a node's zones wait for a round trip. If most machines are down they wait until enough are back, also when the suspension was counted rightly, in which case they used to go on.
A machine that was down at the suspension no longer counts by its last reading, as after a restart.

## Review

An independent tester attacked this fix and the wait of hooks-1580 on real processes. The author's ten cases held, and so did those of hooks-9, hooks-10 and hooks-12.
So did a stop signal of 15 s, a `zonedb dev` whose machine sleeps, a step of a clock with one of three machines down, drained nodes, and a cluster on one machine. The tester read the changed tests, and judged them as strict as before.
It found [hooks-2020](hooks-2020-one-stale-clock-overrules-a-right-one.md) and [hooks-2023](hooks-2023-zones-wait-for-the-time.md), which these fixes caused, and [hooks-2021](hooks-2021-directorys-node-stops-waiting-for-the-time.md) and [hooks-2022](hooks-2022-a-tie-ends-the-wait-for-the-time.md), which they had missed.

It also asked whether two other uses of the wall clock do harm while a node waits. We read both, and changed neither. No timer or tick goes by them.
The directory's planner uses it only to date an operator's command, so such a command can be listed with a wrong time, and out of order in a backup's list.
`begin_writing` starts the logical clock from it only if the node has neither written nor heard a logical timestamp since its start. A leap in that moment has the effect of a start with a wrong clock.
