# calls-1980: Calls that had waited for their row held off its timers and messages

**Status:** fixed

## How it showed

An independent tester found it on real processes, while attacking the second attempt at [calls-1001](calls-1001-row-outruns-its-calls.md). No release had it.
A player made 60 calls a second for 20 s, on disks that took 20 ms to sync. Each call sent the player's row a message that moved it over a border.
A timer of that row and another player's message were both 33.6 s late, where they had been under 0.2 s late. This breaks C9 and L1.

The tester also saw 12 of 20 calls that `ask` on such a row end as *unknown*, with no fault. The calls ran, but their replies could not catch the row.

## Cause

A call that has waited runs just after its row's arrival, ahead of the row's timers and messages. It was declined if it moved a row itself, but not if it left a message that would.
Each arrival let in several calls and ran only one of their messages, so the queue grew for as long as the player called.

## Fix

A request that has waited may leave no work behind.

- A call is declined unless all that it does is insert and update rows that stay in the zone, and log events there. So it cannot move, give or delete a row, send, ask, kick, or set or cancel a timer.
- In a game with `onConnect` or `onDisconnect`, news of a connection is declined, and so is a call that would have to deliver such news first.

After such a request the row is still there, and its timers and the messages behind it are as they were.
A write can still change what those handlers then do, and so keep the row walking ([calls-2100](calls-2100-writes-in-place-keep-a-row-walking.md)). The check names every field of a run's effects, so a new kind of effect cannot be forgotten.
A declined request has done nothing, and its gateway goes on following the row.

In the tester's first case, the timer and the message are now 0.13 s late. Of 78 calls that ask, one ended as *unknown*, against 11 of 78 before the fix of calls-1001. The case of calls-1001 still holds.

**What is left.** Calls that reach the row without waiting can still queue messages that move it, and its timers then wait for those ([calls-1981](calls-1981-messages-to-itself-hold-off-timers.md)).
With ten such messages in each call and ten calls a second, the timer or the message was over 1 s late in five runs of eight, and 10.2 s at worst, in a run of 45 s.
It had been 57.5 s late with this bug. That delay is mostly older than the chase: a gateway sends up to 16 calls together, and their 160 messages take about 6 s.

## Test

`chasing_calls_whose_messages_move_their_row_do_not_hold_off_its_timer` in `crates/node/tests/node/chases.rs` chases a row.
The shard's `a_call_that_has_waited_runs_only_if_it_leaves_no_work_behind` and `news_of_a_connection_that_has_waited_for_its_row_is_declined_if_the_game_has_hooks` test the rule. All three fail without the fix.

## Cost

Fewer calls gain from a chase. The others reach a row that never rests only by chance, as in release 0.2, and can be refused. [calls-1240](calls-1240-zone-tick-outruns-calls.md) lists them.
A call that asks and does reach such a row by chance can still end as *unknown*, because its reply is a message (calls-1001).

## Review

An independent tester measured every gap of a 100 ms interval in that case for 100 s, on release builds. The worst were 5.9 to 6.8 s before the fix of calls-1001, and are now 6.0 to 6.4 s, and once 12.1 s. They do not grow with the length of the play.
Intervals fire up to a fifth less often, and half as often if 8 to 24 callers move one row by messages.
Under kills and pauses, 99% of plain calls to crossing rows commit, against at most 24% before, or 71% if a zone's tick moves them. No call ran twice, out of order or after its refusal. The tester found calls-2100, and judged the chase better than its bug.
