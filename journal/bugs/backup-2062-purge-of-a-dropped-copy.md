# backup-2062: After a restore had mended a world, the purge of a dropped copy deleted the living row

**Status:** fixed

## How it showed

An independent tester found it on real processes. A player gave 40 swords to a large owner, and the player's zone lost that transaction, so both had them. The large owner was deleted, and the player walked into its zone. The running world kept all 40. Restores of moments during the purge had 6 to 22 of them, and exports had as few as none.

## Cause

Mending dropped the deleted owner's copies, but left their ids in the list of rows to purge. The copies that it kept were purged when they arrived, and an export hid those ids in every shard. The fix for [backup-1901](backup-1901-mended-row-follows-a-former-owner.md) had covered only the rows that are to follow an owner.

## Fix

After mending, a shard's lists of rows to move or delete after their owner name only rows that it stores. A list that becomes empty keeps its place.

We read the rest of the books for anything else that names a dropped copy. Its trail, timers, leases, call records and ordered messages are dropped with it, and pointers, withheld owners and gifts are made anew. A list of rows that chase their owner is checked against the rows when it runs. Waiting messages are addressed to the key, and archived calls are only searched. The reading found [backup-2063](backup-2063-deleted-copy-displaces-the-living-one.md).

## Test

`a_doubled_row_is_not_deleted_with_the_owner_of_the_copy_that_was_dropped`, in `crates/shard/tests/shard/mending.rs`, fails without the fix. The tester's case passes on real processes.

## Cost

None.

## Review

An independent tester ran the script that first showed the bug against the fix, and it holds.
