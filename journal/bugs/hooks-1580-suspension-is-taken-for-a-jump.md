# hooks-1580: After a suspension, nodes with right clocks go by silent machines' old readings

**Status:** partly fixed

## How it showed

An independent tester of the fix of [hooks-1361](hooks-1361-old-readings-put-the-time-back.md) found it on real processes. Release 0.2 did not have it.
Two of five machines were suspended for 40 s, and the other three went down meanwhile. The two resumed, and served their zones with a `ctx.now` that was 40 s in the past.
When the three were back, 6 of 6 timers of 30 s had fired within 8 s of being set (C9). Every wall clock was right throughout.

## Cause

The steady clock, `CLOCK_MONOTONIC`, stands still while a machine is suspended. So the wall clock seemed to have jumped ahead.
The last reading of each silent machine was carried forward by that same steady clock, and voted for the time before the suspension: three against one.

## Fix

Before each poll, the node's driver compares the steady clock with `CLOCK_BOOTTIME`, which counts a suspension, and tells the core of any growth in the difference.
The core adds that span to every reading that it carries forward, and to the round trip of every packet that has waited. A suspension is thus a pause like any other to the choice of time.
The rules of voting are unchanged, and the fix does nothing on a machine that is never suspended.

**What remains.** If the operating system does not count the suspension, and only steps the wall clock afterwards, the node sees a jump. A hypervisor can pause a virtual machine in that way.
The node then keeps the time from before the pause while more silent machines than live ones vote for it.

We considered letting no silent machine's reading from before a jump outvote a fresh one that shows the new time, and rejected that without building it.
A node receives the same input when two of five clocks jump wrongly while the other three machines are silent. It would then follow the wrong jump, and fire timers early by any amount.
Also, the old readings seem fresh for a second after such a pause, so calls in that second would still get the old time.

## Test

In `crates/node/tests/node/clocks.rs`, `a_node_keeps_its_time_after_a_suspension_in_which_most_others_fell_silent` covers the core. It includes a node whose own clock is wrong, which must not take to that clock.
`so_does_one_that_is_not_told_of_the_suspension` is the same case without the fix's call, and is expected to fail.
No test in the suite covers the driver's part. The tester's script, which takes the 40 s off `CLOCK_MONOTONIC` with a preloaded library, fails without the fix and passes with it. No machine was really suspended.

## Cost

A node reads two more clocks in each turn of its loop.

## Review

An independent tester found that this fix caused [hooks-1680](hooks-1680-miscounted-suspension-passes-for-true-time.md), and judged that the lesser bug.
It also ran the case that is left, a pause that the operating system does not count. Release 0.2 holds there, so that case is a regression of this release.
