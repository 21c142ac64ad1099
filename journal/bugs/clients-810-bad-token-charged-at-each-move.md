# clients-810: The zones of a bad token were charged again at each move

**Status:** fixed

## How it showed

An independent tester of the client libraries suspected it from reading, and a test then showed it. A client brought a bad token, and its edge moved it several times before its snapshots came. Some of its subscriptions failed with `Limit`, although it had asked for each only once.

## Cause

A subscription that an edge repeats after a move is not charged again. For a token's subscriptions that held only for the rate of new subscriptions, and not for the rates of zones and of followed rows.

## Fix

It holds for all three rates.

## Test

`the_zones_of_a_bad_token_that_is_repeated_after_a_move_count_against_the_rates_once` (gateway), which failed before the fix.

## Cost

A gateway looks each of a moved token's subscriptions up among its player's interrupted ones.
