# calls-1981: A row that moves by messages to itself fires none of its timers until it stops

**Status:** fixed

## How it showed

An independent tester found it on real processes, with no fault and no slow disk. A handler moved its row over a border and sent the row the same message again.
A timer of 3 s on that row had not fired after 30 s, in four runs of four. When the moves stayed within one zone, it was 0.2 s late. The code before the fix of [calls-1001](calls-1001-row-outruns-its-calls.md) did the same.
This breaks C9 and L1. The timer is not lost, since it travels with the row.

## Cause

The message is in the envelope just behind the row's. A writer runs a message as it takes that envelope, and fires timers only afterwards, by which time the row has left again.

## Fix

Two simpler fixes were considered and not built.

- Changing the order of a writer's chores would not help, since the message is run on arrival and not as a chore.
- Firing a row's overdue timers before each message would turn the bug round. An interval that moves the row is overdue at every arrival, so the messages that travel just behind the row, which run today, would never run.

Timers and messages must therefore take turns, and whose turn it is must travel with the row. The count of the row's journeys already does.
Before a message runs on a row that has made an even number of journeys, the writer now fires the zone's first timer, if that is over 250 ms overdue and is on that row or on one that it owns (`fire_timer_before` in `chores.rs`).
If the timer moves the row, the message follows just behind it, and goes first at the next arrival. At most one timer goes before each message. Timers keep their order, and so do messages.

That rule has since been changed in two ways. The turn no longer rests on the count's parity ([calls-2482](calls-2482-timer-starves-messages.md)), and the row's own timer need not be the zone's first ([calls-2481](calls-2481-walker-still-fires-no-timer.md)).

On real processes the tester's timer now fires 0.26 s late.

If the handler also moved rows that its row did not own, their timers still waited. [A row that has lapped a follower now stays for a moment](../stays.md), and a timer that keeps arriving overdue counts as a follower. Such a timer is under a second late.

## Test

`a_row_that_moves_by_messages_to_itself_fires_its_timers` in `crates/node/tests/node/chases.rs` fails without the fix. So do these in `crates/shard/tests/shard/pursuit.rs`:
`a_row_that_moves_by_messages_fires_a_timer_once_and_not_early`, `a_row_whose_owner_moves_by_messages_fires_its_timer` and `a_timer_and_ordered_messages_that_both_move_their_row_take_turns`.

`a_row_that_the_messages_of_another_row_move_along_fires_its_timer`, in the same file, fails without the stays.

## Cost

No format changes. The timers of such a row are about 250 ms late, and at most one fires for each message at half of the borders. A message can take two more borders to reach a row that an overdue timer moves.

## Review

An independent tester ran six soak tests on real processes, with kills, pauses, backups and restores, on worlds that were new or upgraded from release 0.1 or 0.2. All held. The tester judged the changed tests to be at least as strict as before, and found calls-2481 and calls-2482.
