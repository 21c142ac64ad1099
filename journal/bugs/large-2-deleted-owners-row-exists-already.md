# large-2: A deleted owner's row "exists already", so a reply cannot make the player anew

**Status:** fixed

## How it showed

An independent tester of large owners (a model) found it on real processes. A `.replied()` made a deleted player again, and was refused its purse.

## Cause

The owner's tombstone went home at once, and those of its rows only with each later step.

## Fix

The owner's home withholds the key until the last step, and the deleting exchange waits for that. It uses only records that release 0.3 acts on in the same way. Condemned rows no longer count against the key's next row.

## Test

In `crates/shard/tests/shard/withheld.rs`, `a_deleted_large_owner_and_its_rows_can_be_made_again_at_once`.

## Cost

Calls to that key wait until the deletion is over.
