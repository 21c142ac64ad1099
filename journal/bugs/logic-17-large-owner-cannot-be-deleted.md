# logic-17: A player who owned 60,000 rows could never be deleted, in a game with many owned tables

**Status:** fixed

## How it showed

With 60 tables that a player can own, a call that only deleted the player was rejected five times of five for taking too long.

## Cause

`Draft::delete` searched once for each table, and each search went through all the owner's rows and all the run's writes.

## Fix

The index of owners is now read by table, and the deletion finds every owned row before it erases any. With only the first of those changes, 900 tables still took the call to about its limit of 250 ms.

## Test

`deleting_an_owner_takes_no_more_work_in_a_game_with_many_owned_tables` in `shard`.

## Cost

None.

## Review

An independent review read the deletion, with owners that the same run writes or makes again, and found no fault. The test compares processor times, and passed 24 times of 24 on a very busy machine.
