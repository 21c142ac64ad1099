# calls-2100: Calls that only write in place kept a row walking, and so held off its timers

**Status:** partly fixed

## How it showed

An independent tester found it on real processes, while attacking the fix of [calls-1980](calls-1980-waited-calls-starve-their-row.md). A row crossed a border for each step in its queue, by messages to itself, and each call added a step.
At 60 calls a second on disks that took 20 ms to sync, a 100 ms interval of that row was silent for 12 s after 10 s of play, and for 44 s after 30 s. Before the fix of calls-1001 the longest silence was 0.5 s.

## Cause

A row that walks by messages fires no timer until it stops ([calls-1981](calls-1981-messages-to-itself-hold-off-timers.md)). Such a row used to be out of reach of calls, so its queue ran out. Since calls catch it, they could fill the queue faster than it walked.

## Fix

A call that has waited for its row is declined while a timer of that row is over 1 s overdue. The queue then runs out, and the timer fires.
The longest silence no longer grows with the play: it was 7.7 s after 15 s of play, 8.2 s after 30 s and 8.5 s after 75 s.

**What is left.** That is still far more than 0.5 s, and two of those runs were over the 8 s that the tester's script allows. The queue reaches about 250 steps, and the timer waits for all of them. That wait is calls-1981.

## Test

`a_call_that_has_waited_is_declined_while_a_timer_of_its_row_is_long_overdue`, in `crates/shard/tests/shard/pursuit.rs`, fails without the fix. The test of calls-1981 shows what is left, and is expected to fail.

## Cost

A row that walks by messages while one of its timers is over 1 s overdue is again reached only by chance, as in release 0.2. That includes a call that would stop the walk. In the tester's case, about half of the calls are refused.

## Review

An independent tester measured that cost on real processes, and named it calls-2160. In an endless walk 137 of 148 calls were refused, against none before this fix and all before the fix of calls-1001. In a walk of 4.4 s it was 18, against none and 29.
Rows that timers or ticks move, and rows without a timer, got no new refusals. The tester judged the fix better than its bug, because it is nowhere worse than release 0.2.
