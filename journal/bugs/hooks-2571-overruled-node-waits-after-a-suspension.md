# hooks-2571: After a suspension, a node whose wrong clock was overruled can stop its zones until that clock is corrected

**Status:** part of the fault model

[A node now goes only by its own clock](../time.md). A node that is not confirmed hands its zones to a follower that is.
But if one machine of three is down and another's clock steps ahead, as in the first two cases below, all zones wait until it returns or the clock is corrected. The right node cannot tell that from its own pause, which is hooks-2020, so the fault model states this wait.
In `crates/node/tests/node/clocks.rs`, see `zones_go_on_after_the_suspension_of_a_node_while_another_is_down` and `they_wait_if_its_clock_is_ahead_until_that_is_corrected_or_the_third_machine_returns`. The rest of this file is about the earlier design, whose code and tests are in commit `23e19fe7`.

## How it showed

An independent tester found it on real processes, while attacking the second fix of [hooks-2020](hooks-2020-one-stale-clock-overrules-a-right-one.md) and [hooks-2022](hooks-2022-a-tie-ends-the-wait-for-the-time.md), which caused it. Clocks were shifted by a preloaded library.
In each case below, all 12 zones served just before a suspension of 12 s that was counted rightly. A plain pause of the same processes stopped none.

| Case | Before that fix | After it |
|---|---|---|
| Three machines have three replicas, and one is down. Another's clock is 60 s ahead, and that machine is suspended | All 12 zones served | Its 6 zones refused calls for as long as they were watched, which was up to 32 s, in four runs of four |
| The same, but both live machines are suspended | 6 zones served | None did. With four machines, 4 served before and none after |
| Five machines have two replicas, and all are up. Two clocks are 60 s ahead, and all machines are suspended | All 12 served, in four runs of four | 2 zones went on refusing calls, in three runs of four |

The first case also shows if the suspension itself is miscounted by 60 s. The waiting node stays the writer of its zones, although the other machine has a confirmed time and could write them.
The wait ends when the clock is corrected or the missing machine returns. No data is lost. It breaks L3, and widens [hooks-2023](hooks-2023-zones-wait-for-the-time.md).

## Cause

This comes from reading the code. After a suspension, a node waits until its time is confirmed. But `seek_confirmation` in `crates/model/src/agreed_time.rs` never lets one confirmed peer confirm a node whose own clock is overruled, so the wait has no limit.
On five machines, the clocks that a node asks can tie, and it asks no more.

## Fix

No fix was tried. The tester suggests ending the wait if the peers' confirmed time agrees with the time that the node kept before the suspension, plus the suspension's length. That could mend only the cases in which the suspension is counted rightly.

We keep the rule that causes it, because a timer that fires early cannot be taken back. It does not prevent every such timer: with the stale clock of hooks-2020, three replicas and one machine of three down, timers still fire early in 10 zones of 12.

## Test

`zones_go_on_after_the_suspension_of_a_node_whose_clock_was_overruled` in `crates/node/tests/node/clocks.rs` shows the first case, and is expected to fail. After 30 s, 4 of its 8 zones still wait for the time.
Its control, `they_do_if_its_clock_is_right_or_if_it_was_only_paused`, passes. The case of five machines has no test.

## Cost

Nothing has changed. The bug is itself the price in availability of fixing hooks-2020 and hooks-2022.
