# x-crowd-cliff: Two tests of crowds passed only by luck

**Status:** fixed

## How it showed

Developers (models) found it while they worked on speed. `8807861d` changed a group's counted work slightly, and the test of [crowd-1](crowd-1-crowd-is-refused-calls-that-one-sweep-carries.md) then had 34 refusals. `a74b9ee4` restored the count, and it passed again.
That test ran at a slowness of 80 and failed at 81. `a_crowd_that_is_too_dense_slows_itself_and_not_its_bystanders` ran at 30, and failed at 28, 29 and 31.

## Cause

A trace of each class's wait, weight and tasks showed two causes.

**A weight stopped growing just where refusals begin.** The crowd is charged five times its bystanders' work, so [the sixth power](../overloaded-threads.md) leaves its wait about 1.5 times theirs. It reaches one second first, and beyond that it gained nothing.
It then lost calls with rounds of 1.2 s, while the bystanders spent 45% of the thread on rounds of 0.6 s.

**A sweep paused for a crowd that had had its share.** A sweep spreads its lanes over a tick, and makes up only a quarter of a tick after a delay. One task of the late crowd took 40 ms on that slow machine.
So the bystanders paused after four lanes, although they were behind, and the pause went to another such task. How many of those a round met was luck.

## Fix

- A class that is very late weighs eight times as much. Among classes that are all very late, or all not, nothing changes. A greedy class still gains nothing by its own wait.
- A sweep whose next lane has waited longer than the longest tick does not pause for a late class that has had more than its share. A thread on which no class is late schedules as before.

These figures are from the gateway's rig, which is deterministic. Neither change was measured on real processes.

| Slowness in crowd-1 | 79 | 80 | 81 | 82 | 84 | 86 | 88 | 104 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Calls refused before | 0 | 0 | 938 | 1,474 | 3,280 | 4,520 | 6,186 | 12,709 |
| With the first change, or both | 0 | 0 | 0 | 0 | 0 | 0 | 563 | 9,624 |
| Bystanders' longest delay before, s | 0.74 | 0.78 | 0.77 | 0.77 | 0.80 | 0.78 | 0.78 | 0.95 |
| After, s | 0.79 | 0.82 | 0.83 | 0.88 | 0.99 | 1.03 | 1.05 | 1.11 |

| Bystanders' longest delay beside the dense crowd, ms, at a slowness of | 26 | 27 | 28 | 29 | 30 | 31 | 32 | 33 | 34 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Before, or with the first change | 135 | 137 | 163 | 168 | 144 | 179 | 155 | 172 | 230 |
| With both | 130 | 137 | 125 | 135 | 136 | 149 | 149 | 178 | 177 |

Both tests still have an edge. At 88 the bystanders wait for a second too, so the thread is full. From 33, one of the bystanders' rounds and a task or two of the crowd exceed that test's 150 ms, and the margin at 30 is only 14 ms.
Shorter tasks for a late crowd would widen it, but each group pays for its own window.

The second change was first tried beside any class, late or not. That gained no more, and it would have changed the order of a healthy thread's lanes.

## Cost

Beside an ordinary crowd that is a second late, costly bystanders wait up to 0.27 s longer. None of their calls was refused.

## Test

`bystanders_yield_to_an_ordinary_crowd_that_is_about_to_lose_calls` and `bystanders_do_not_wait_for_a_late_crowds_task_at_each_pause_of_their_sweep`, in `crates/gateway/tests/gateway/bystanders.rs`. Both were seen to fail without the fix.
