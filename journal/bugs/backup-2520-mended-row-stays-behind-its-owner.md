# backup-2520: After a restore has mended a world, a row can stay in another zone than its owner

**Status:** fixed

## How it showed

The property test `after_a_zone_has_gone_back_a_restore_leaves_every_row_where_it_belongs`, which draws new cases in each run, failed once. An item stayed at its owner's home while the owner was in another zone, so the game's logic would not find it among that owner's rows.
It takes a zone that has lost transactions, and the deletion of a large owner that is under way at the moment that is restored.

## Cause

The item had been given to the owner during its deletion, so the deletion left it. An older copy of the owner was on its way to the zone that had gone back, and mending kept that copy.
Mending sends rows after an owner that is elsewhere, but passed over withheld rows, because those are normally about to be moved or deleted. This one was neither.

## Fix

Mending also sends on the rows that are withheld for their owner's deletion (`chase_owners` in `mend.rs`). That errand comes after the deletion's own, so the rows that were deleted with the owner are gone by then.

## Test

`after_a_restore_a_row_follows_an_owner_whose_later_copy_was_being_deleted`, in `crates/shard/tests/shard/properties.rs`, is the failing case. It fails without the fix. With the fix, 10,000 new cases of the property test passed. The case was not run on real processes.

## Cost

None. Only the mending of a world that has lost transactions runs this code.

## Review

An independent tester read the change, and saw no flaw. It has not been run on real processes.
