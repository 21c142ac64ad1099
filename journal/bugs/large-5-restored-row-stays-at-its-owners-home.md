# large-5: After a restore that reconciles a loss, a row stays at its owner's home

**Status:** fixed

## How it showed

A random case of a property test failed. A large owner was being deleted while an item that had been given to it lay at its home. One zone then went back to when the owner lived, and after the restore the item never joined it.

## Cause

Since the fix of large-2, a zone that deletes a large owner also withholds it at its home. `chase_owners` in `crates/shard/src/restore/reconcile.rs` left every withheld owner's rows to a deferred task, and the home has none.

## Fix

A restore also sends on the rows of an owner that only another shard withholds.

## Test

`after_a_zone_has_gone_back_a_restore_leaves_every_row_where_it_belongs` replays that case from `crates/shard/tests/proptest-regressions`. It fails without the fix, and 7,000 new cases passed with it.

## Cost

None.
