# x-accepted-time-is-forgotten: A crash just after `accept-time` made the world wait for it again

**Status:** fixed
**Class:** hang

## How it showed

`a_move_that_release_0_5_began_is_finished` failed in two full runs of the tests. It accepts the time of a world that has been off for days, finalizes, and kills all nodes, which took 140 ms. They then waited for `accept-time` again.

## Cause

A clock that starts over a day ahead stores no mark of its step, since it would start so again. So the end of that step changed no mark either, and the new time was stored only with the next routine write.

## Fix

A confirmed time that is over a day beyond the last is stored at once. The command's answer still does not wait for that write, so a power cut within one sync of it makes the world wait and say why, as before.

## Test

`a_time_that_was_accepted_after_days_off_outlasts_a_crash`, in the node's `clocks.rs`, was seen to fail without the fix.

## Cost

One write after each such acceptance.
