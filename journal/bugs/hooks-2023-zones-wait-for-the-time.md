# hooks-2023: After a leap of its clock, a node's zones wait for machines that they do not use

**Status:** part of the fault model

[A node now goes only by its own clock](../time.md). A stepped node needs half of its jury, hands its zones to confirmed followers, and can be released by `zonedb stop-waiting` and `zonedb accept-time`. That it waits when it has no witness is the fault model, since hooks-1580 shows that no choice of a time is safe.
In `crates/node/tests/node/clocks.rs`, see `a_suspended_node_needs_only_half_of_its_jury_and_not_the_directory` and `one_with_no_witness_waits_until_an_operator_gives_the_others_up_and_accepts_its_time`. The rest of this file is about the earlier design, whose code and tests are in commit `23e19fe7`.

## The wait that stays

With C down, A has the same input in these histories:

- B's clock steps ahead by mistake. A is right, and could go on.
- A and B are paused with their clocks, and B's is then corrected. A is behind, and its timers would fire early.

So A [runs only what needs no time](../time.md#a-disputed-clock-holds-only-what-needs-the-time). A header that told a step from a suspension would not help, since both of these are steps. `one_clock_that_steps_ahead_while_a_machine_is_down_stops_nothing`, in `crates/node/tests/node/limits.rs`, is expected to fail.

## How it showed

An independent tester found it on real processes, while attacking the fixes of [hooks-1580](hooks-1580-suspension-is-taken-for-a-jump.md) and [hooks-1680](hooks-1680-miscounted-suspension-passes-for-true-time.md), which caused it.
Of three machines with one replica, the directory's was down. Another's clock was stepped 15 s ahead, or it was suspended for 15 s. All its zones refused calls until the directory was back, which breaks L3.
With three replicas, one of four machines down and two clocks stepped by 60 s, 4 of 12 zones refused calls.

## Cause

After a leap of its clock, a node writes nothing until other machines have shown it the time. With one replica it asked only the directory's. And a writer that waits does not hand over to a follower that knows the time.

## Fix

A node now asks a second machine, by the rule in [hooks-2020](hooks-2020-one-stale-clock-overrules-a-right-one.md). One machine of three that is down then holds up no other for over 3 s, if the two that are left agree or one of them has a confirmed time.

**What is left.** After a suspension, the zones also wait while no majority of clocks agrees, since the second fix of hooks-2020. They still wait while over half of the machines that their node asks are down or show another time, as when the other of two machines is down. [The guarantees](../../docs/guarantees.md) say exactly when the wait ends.
That is the price of those fixes, and we keep them because a timer that fires early cannot be taken back. The file of hooks-1580 shows that no choice of a time is safe. We have not tried handing the zones over.

## Test

In `crates/node/tests/node/clocks.rs`, `a_stopped_directory_does_not_hold_up_a_node_whose_clock_has_leapt` fails without the fix. `nor_does_it_if_there_is_no_third_machine` shows what is left, and is expected to fail.
On real processes the tester's cases of three machines now hold. Those of two and of four machines still wait.

## Cost

The fix costs only the heartbeats of hooks-2020.

## Review

An independent tester's review is in [hooks-2021](hooks-2021-directorys-node-stops-waiting-for-the-time.md). It found [hooks-2120](hooks-2120-two-wrong-clocks-confirm-each-other.md).
Another found that an attempt at that bug made zones wait in more cases, which was [hooks-2452](hooks-2452-dead-machines-stop-every-live-zone.md). That attempt has been undone.

Later, an independent tester compared the final rules for the time with the earlier code, on real processes. The tester found no wrong time or early timer that the earlier code lacked, and no regression with right clocks and two or three replicas. Most cases ran once.
That review found [hooks-2571](hooks-2571-overruled-node-waits-after-a-suspension.md), which widens this bug to more clusters with two or three replicas, and is the price in availability of fixing hooks-2020 and hooks-2022.
