# calls-2100: Calls that only write in place kept a row walking, and so held off its timers

**Status:** fixed

## How it showed

An independent tester found it on real processes, while attacking the fix of [calls-1980](calls-1980-waited-calls-starve-their-row.md). A row crossed a border for each step in its queue, by messages to itself, and each call added a step.
At 60 calls a second on disks that took 20 ms to sync, a 100 ms interval of that row was silent for 12 s after 10 s of play, and for 44 s after 30 s. Before the fix of calls-1001 the longest silence was 0.5 s.

## Cause

A row that walked by messages fired no timer until it stopped ([calls-1981](calls-1981-messages-to-itself-hold-off-timers.md)). Such a row used to be out of reach of calls, so its queue ran out. Since calls catch it, they could fill the queue faster than it walked.

## Fix

A call that has waited for its row is declined while a timer of that row is over 1 s overdue. The queue then runs out, and the timer fires.
The longest silence no longer grows with the play: it was 7.7 s after 15 s of play, 8.2 s after 30 s and 8.5 s after 75 s.

That was still far more than 0.5 s, since the queue reached about 250 steps and the timer waited for all of them. The fix of calls-1981 ended that wait. After 15 s of play the longest silence is now 0.4 s, against 8.4 s without it, and 7 of 900 calls were refused, against 455.

## Test

`a_call_that_has_waited_is_declined_while_a_timer_of_its_row_is_long_overdue`, in `crates/shard/tests/shard/pursuit.rs`, fails without the fix. The tests of calls-1981 cover the rest.

## Cost

A row that walks by messages while one of its timers is over 1 s overdue is again reached only by chance, as in release 0.2. That includes a call that would stop the walk. In the tester's case, about half of the calls were refused. Since the fix of calls-1981 a walk no longer makes a timer so late, and all 146 calls to a row on an endless walk committed.

## Review

An independent tester measured that cost on real processes, and named it calls-2160. In an endless walk 137 of 148 calls were refused, against none before this fix and all before the fix of calls-1001. In a walk of 4.4 s it was 18, against none and 29.
Rows that timers or ticks move, and rows without a timer, got no new refusals. The tester judged the fix better than its bug, because it is nowhere worse than release 0.2.

That was before the fix of calls-1981, whose file has the later review.
