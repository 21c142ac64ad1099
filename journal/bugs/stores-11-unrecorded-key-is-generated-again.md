# stores-11: A key that release 0.3 had loaded into a smaller grid was generated again

**Status:** fixed

## How it showed

An independent tester of the fixes (a model) moved a world to a smaller grid under release 0.3, and later to a larger one. A new tree got a deleted tree's key, which a player still named.

## Cause

The fix of [ops-13](ops-13-a-players-number-uses-up-a-new-zones-keys.md) reserved no key of an absent shard without a record or a row, and release 0.3 kept no records.

## Fix

Such a key is reserved if it is among its shard's first 2^27, where a founded world's keys are. Reserving each higher one by itself was rejected, since players could make that record grow without bound.

## Test

`backup::files::numbers_that_a_player_has_put_in_a_column_use_up_few_keys_of_a_new_zone`, which now expects its low number to be reserved.

## Cost

A player's number can use up one 2,048th of a new zone's keys. A deleted key that a restored world had generated, and that release 0.3 has loaded, is still not reserved.
