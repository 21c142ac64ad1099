# streams-3: In a world that was rolled back, a token from the lost history can on rare occasions look valid

**Status:** fixed

## How it showed

The author of [exact cuts](../exact-cuts.md) (a model) found it by reasoning. It takes a world that has lost committed calls.

## Cause

A token is refused if the transactions at its positions have later stamps than it could have seen. A closing took the stamp that was asked for, which may be an earlier one.

## Fix

No closing is earlier than its writer's first reading of the clock. So whatever fills a lost position is later than the restart.

A lull keeps only the stamp at its start, so a lost position within one passed the check once it was beyond the retention. The fix of [ledger-4](ledger-4-search-expires-a-quiet-token.md) widened that to all empty transactions.
Now each writer's first transaction begins a new lull, and a token is held against the stamp of the lull that has its position.
By itself that would expire honest tokens after a failover. So a replica remembers up to 64 lulls in a row, and tells a gateway of them all. No record or message has changed.

We rejected two other ways. A list of restarts in the stored lull would be logged with every closing. A seal that names each zone's last change would have to come with nearly every frame.

The filtered feeds of release 0.3 leave out the stamps of blanks. If a token's position is such a blank, and could be beyond its horizon, the gateway mirrors that zone whole and reads the stamp.

## Test

- In the node's `feeds`: `the_first_closing_after_a_restart_is_no_earlier_than_the_restart` and `expired_empty_transactions_are_told_with_the_stamp_of_each_restart_among_them`.
- In the gateway's `losses`: `a_token_whose_lost_position_is_in_a_lull_beyond_the_retention_gets_a_reset`. `a_token_whose_lost_position_is_a_blank_without_a_stamp_gets_a_reset` and `an_honest_token_whose_position_is_a_blank_without_a_stamp_goes_on` are beside it.

## Cost

A new writer's first closing can make the zones that are watched with it close once more.
While nodes of release 0.3 run, a resume can make a gateway mirror a whole zone for a while. The first fix also caused [laps-5](laps-5-restarts-expire-a-quiet-token.md).
