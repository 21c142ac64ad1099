# backup-243: A node crashed when the two copies of a doubled row met

**Status:** fixed

## How it showed

After a zone had forgotten sending a row, its copy moved to the zone that had the other. That zone's writer panicked, as each later writer would have on the same envelope.

## Cause

An arrival asserted that the row was not there.

## Fix

At first the envelope waited until the other copy had left, and its queue with it. Now the zone keeps one of the copies: see [backup-241](backup-241-running-world-after-lost-transactions.md).

## Test

`a_running_world_survives_the_meeting_of_two_copies_of_a_row`

## Cost

One more lookup for each row that arrives.
