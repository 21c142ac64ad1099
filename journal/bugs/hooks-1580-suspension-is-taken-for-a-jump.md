# hooks-1580: After a suspension, nodes with right clocks go by silent machines' old readings

**Status:** fixed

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

That left a pause that the operating system does not count, after which it only steps the wall clock. A hypervisor can pause a virtual machine in that way, and the node sees a jump.

**No choice of a time can fix that.** Take two runs in which three of five machines go down. In one, the other two are paused for 40 s. In the other, their clocks jump 40 s ahead by mistake.
Each of the two nodes reads the same steady clock, the same wall clock and the same packets in both runs, until a third machine is back. If it takes the new time, the second run's pending timers fire early.
If it keeps the old, the timers that it sets in the first run do. We therefore rejected letting fresh readings outvote old ones.
We also rejected setting timers by the later time and firing them by the earlier: `ctx.now` would still be wrong, and a jump of a year would put timers off for a year.

**So the node waits.** A clock *leaps* when it jumps ahead to over 10 s from the node's time, or when a suspension of over 10 s is counted. The node then begins no transaction until one of these holds:

- At least half of the other machines that it is in touch with have been heard since the leap, and show the time that it now goes by.
- All of them have been heard since, and most clocks agree on no other time.
- It goes by its own clock again, and other clocks confirm that, as when the jump is undone.

Since [hooks-2020](hooks-2020-one-stale-clock-overrules-a-right-one.md), it waits 3 s more for a time that is neither its own clock's nor that of a majority.

Packets that were on their way at the leap bring no reading, so old ones do not seem fresh. The driver also reads the clocks before it gives the node any input, so that no call that has waited in a socket runs by the time from before the pause.
The wait changes no rule of voting. These are the cases that the rules must meet together:

| Case | What the node does | Bug |
|---|---|---|
| Its clock alone jumps, also with one of three machines down | Keeps its time, after a round trip if the jump is ahead | hooks-203, hooks-990 |
| Most clocks jump alike, or are corrected | Follows them | hooks-990, hooks-1362 |
| It starts with a wrong clock | Takes the time of most machines, each with one vote | hooks-853, hooks-1360 |
| Its process is paused, or packets are held up | Keeps its time, and does not wait | hooks-1361, hooks-1581 |
| Its clock jumps back | Votes, and does not wait, since no pause looks like that | hooks-203 |
| No other clock has confirmed or overruled its own | Goes by its own clock, and does not wait | hooks-9 |
| It is paused or suspended, and most machines are heard | Takes the new time after a round trip | This one |
| Its clock leaps, rightly or wrongly, and most machines are silent | Waits until enough are back | This one, hooks-1680 |
| A suspension is miscounted, and one confirmed clock is heard | Waits until most clocks agree, or its own is corrected | hooks-1680, hooks-2020 |

A machine whose wall clock has not yet been stepped after such a pause shows no sign of it. It is a wrong clock like any other, which others outvote if they are most.

## Test

In `crates/node/tests/node/clocks.rs`, `a_node_keeps_its_time_after_a_suspension_in_which_most_others_fell_silent` covers a counted suspension. It includes a node whose own clock is wrong, which must not take to that clock.
`a_node_that_is_not_told_of_such_a_suspension_writes_by_no_wrong_time` and `nor_does_one_whose_clock_has_only_jumped` are the two runs of the proof. The first writes by a wrong time without the wait.
They replace an expected failure which demanded that the node *choose* the new time, and so would have fired timers early in the second run.
`after_a_jump_ahead_a_node_is_unsure_until_enough_clocks_have_been_heard_again` in `crates/model/src/agreed_time.rs` covers the limits of the wait.
The helper `Forgetful::call` now sends a call again that is declined as early, as a gateway does, because one of its tests calls at the very moment of a jump. The answer must still come within the same 200 ms.

No test in the suite covers the driver's part. On real processes, a preloaded library took a pause of 20 s off the steady clock and the boot clock. With two of five machines paused and three down, 11 timers fired early before the wait was added, and none after.
With one replica and no machine down, calls that had waited in a socket set 4 timers that fired early before, and none after. No machine was really suspended.

With `Node::on_suspended` made to do nothing, the first test failed with "it goes by a wrong time".

## Cost

A node reads five more clocks in each turn of its loop.

Availability: after a leap, a node's zones decline calls and run no timers or ticks for a round trip of heartbeats, which is about 100 ms. Gateways send those calls again.
If most of the machines that it is in touch with are down or show another time, that lasts until enough are back, even if its zones have their majorities and its clock is right. That breaks L3, and is open as [hooks-2023](hooks-2023-zones-wait-for-the-time.md).
`zonedb status` and the log name the cause after 3 s. Protocol between servers: a stall has one more cause, `unknown_time`.

## Review

An independent tester found that this fix caused [hooks-1680](hooks-1680-miscounted-suspension-passes-for-true-time.md), and judged that the lesser bug.
It also ran the case that was left, a pause that the operating system does not count. Release 0.2 holds there, so that case was a regression of this release until the wait was added.
The review of the wait is in the file of hooks-1680.
