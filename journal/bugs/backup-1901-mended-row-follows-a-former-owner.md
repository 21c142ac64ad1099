# backup-1901: After a restore has mended a world, a row can be sent after its former owner

**Status:** fixed

## How it showed

The property test `after_a_zone_has_gone_back_a_restore_leaves_every_row_where_it_belongs`, which draws new cases in each run, failed once in about 110 runs. An item that lay at a point of one zone was held by another zone, so a search of its surroundings would miss it.
It takes a zone that has lost transactions, and an owner that was too large to take its rows along.

## Cause

The zone had gone back to a moment at which the owner had left, and the item had yet to follow it. A later copy of the item had been put down in that same zone, and was on its way there.
Mending dropped the zone's old copy, but kept its id in the list of rows that were to follow the owner. The later copy arrived, and was sent after the owner.

## Fix

Mending takes a dropped copy off its shard's lists of rows that are to follow an owner.

This left the lists of rows that are to be deleted after their owner, which was [backup-2062](backup-2062-purge-of-a-dropped-copy.md).

## Test

`after_a_restore_a_row_does_not_follow_the_owner_of_a_copy_that_was_dropped`, in `crates/shard/tests/shard/properties.rs`, is the failing case. It fails without the fix. The case was not run on real processes.

## Cost

None. Only the mending of a world that has lost transactions runs this code.

## Review

An independent tester reviewed the fix, and it held. The tester showed on real processes that the lists which it had left could lose rows, which is backup-2062.
