# calls-2481: A row that moves by messages to itself could still fire none of its own timers

**Status:** fixed

## How it showed

An independent tester found it on real processes, while attacking the fix of [calls-1981](calls-1981-messages-to-itself-hold-off-timers.md). In two cases a timer of 500 ms fired 11.5 s late, when a walk of 12 s ended. This breaks C9 and L1. Nothing was lost.

1. A player walked by messages with a pet that it did not own, and the pet had an earlier timer.
2. An item gave itself to and fro between two owners who were away from home.

## Cause

1. Only the zone's first timer could go before a message. The pet's was first in every zone and could not, so it hid the player's.
2. A timer went first when the row's count of journeys was even. Each such gift takes two journeys, so an odd count stayed odd.

## Fix

1. Unless the zone's first timer is on a row that the addressee owns, the addressee's own first timer is the one that may go first.
2. The fix of [calls-2482](calls-2482-timer-starves-messages.md) cures this case.

On real processes the timers of both cases now fire about 250 ms late.

The pet's timer still hid the later timers of the rows that the walker owns. [A row that has lapped a follower now stays for a moment](../stays.md), in which they all fire.

## Test

`the_earlier_timer_of_a_row_that_is_moved_along_does_not_hold_off_the_walkers_own` and `a_row_whose_messages_move_it_by_two_journeys_at_a_time_fires_its_timer`, in `crates/shard/tests/shard/pursuit.rs`, fail without the fix.
`the_earlier_timer_of_a_row_that_is_moved_along_does_not_hold_off_that_of_the_walkers_item` fails without the stays.

## Cost

No format changes. A timer that is over 250 ms overdue can fire before the earlier timers of other rows. The timers of one row keep their order.

## Review

An independent tester reran the scripts, which held, and found [calls-2581](calls-2581-message-reorders-throttled-timers.md).
