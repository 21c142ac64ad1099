# streams-3: In a world that was rolled back, a token from the lost history can on rare occasions look valid

**Status:** partly fixed

## How it showed

The author of [exact cuts](../exact-cuts.md) (a model) found it by reasoning. It takes a world that has lost committed calls.

## Cause

A token is refused if the transactions at its positions have later stamps than it could have seen. A closing took the stamp that was asked for, which may be an earlier one.

## Fix

No closing is earlier than its writer's first reading of the clock. So whatever fills a lost position is later than the restart.

It is open for a position that closings or other empty transactions have filled and that is beyond the retention, since a lull does not keep their stamps. Ending every lull at a restart would expire honest tokens after an ordinary fault. A lull would have to list the position and stamp of each restart within it.

## Test

`the_first_closing_after_a_restart_is_no_earlier_than_the_restart` in the node's `feeds`. `a_token_whose_lost_position_is_in_a_lull_beyond_the_retention_gets_a_reset` in the gateway's `losses` is expected to fail.

## Cost

A new writer's first closing can make the zones that are watched with it close once more.
