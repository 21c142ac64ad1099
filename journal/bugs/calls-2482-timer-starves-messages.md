# calls-2482: On slow disks, a timer that gave its row away held off that row's messages

**Status:** fixed

## How it showed

An independent tester found it on real processes, while attacking the fix of [calls-1981](calls-1981-messages-to-itself-hold-off-timers.md), which had caused it. No release had it.
An item's timer of 16 ms gave it to and fro between two owners who were away from home, and sent it a message each time. With disks that took 150 ms to sync, the messages waited for the whole run of 20 s, against 0.6 s before that fix. This breaks C7 and L1.

## Cause

An overdue timer went before a message when the row's count of journeys was even. Each such gift takes two journeys, so an even count stayed even, and the timer went first at every owner.

## Fix

The timer now goes first when the count has an even number of one bits (`is_turn_of_timer` in `chores.rs`). That is the Thue-Morse sequence. Whether a row makes one journey at each move or two, the answer is never the same three times running.
A bit that travels with the row would give strict turns, but would change a format, and was not built.

In the tester's case, the longest wait of a message is now 1.8 s.

## Test

`a_row_whose_timer_moves_it_by_two_journeys_at_a_time_gets_its_messages`, in `crates/shard/tests/shard/pursuit.rs`, fails without the fix.

## Cost

No format changes. A message can take two more moves to reach a row that an overdue timer moves, where it took one. That is why the wait is 1.8 s, and not the 0.6 s that it was before the fix of calls-1981.

## Review

An independent tester reran the scripts, which held, and found [calls-2581](calls-2581-message-reorders-throttled-timers.md).
