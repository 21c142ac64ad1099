# clients-253: The Rust client could send arguments with the ids of the world that it had just left

**Status:** fixed

## How it showed

It was found by reading. If the `Welcome` of another history came between the packing of a call or a subscription and its arrival in the core, the arguments kept their old ids.

## Cause

`Client::call` and `Client::subscribe` read the schema under the client's lock, released it, and took it again.

## Fix

They pack while they hold the lock.

## Test

`a_call_that_is_made_while_the_history_changes_has_the_ids_that_the_core_knows` in `client`. It races two threads, and failed in 18 of 20 runs without the fix.

## Cost

The lock is held for as long as the packing takes.
