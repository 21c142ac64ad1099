# core-4: A subscription is ended for a limit that its connection never exceeds

**Status:** fixed

## How it showed

An independent tester of the core (a model) moved 1,000 keys from one `q.row()` list to another in one transaction. The connection followed 4,005 rows before and after, of 4,096, and the taker's subscription failed with `limit`.

## Cause

Queries are walked one after another. The first added its new count to a sum in which the later ones still stood at the frame's start.

## Fix

The limit is checked at the frame's end, where all queries stand at one time, and a query that has grown fails. A walk itself stops only at three times the limit.

## Test

`keys_may_move_between_the_lists_of_a_connection_that_follows_all_it_may` in the gateway's `large_results`.

## Cost

A list that is too long has its rows searched for before its subscription fails.
