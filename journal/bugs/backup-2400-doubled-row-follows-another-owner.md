# backup-2400: In a running world, a doubled row was sent after the owner of its other copy

**Status:** fixed

## How it showed

It was suspected from reading, as a sibling of [backup-1901](backup-1901-mended-row-follows-a-former-owner.md), and a test confirmed it. A player gave an item with a chosen key to a large owner, and the player's zone lost that transaction, so both had the item.
The large owner left its zone just as the player dropped the item there. The item then lay at a point of one zone and was held by another, so a search of its surroundings would miss it.

## Cause

The arriving copy replaced the stored one, whose id was still in the list of rows that were to follow the large owner.

## Fix

An envelope waits while it has a row whose other copy is in such a list, as it already did for a copy that is about to be purged.

## Test

`a_doubled_row_is_not_sent_after_the_owner_of_its_other_copy`, in `crates/shard/tests/shard/mending.rs`, fails without the fix. The case was not run on real processes.

## Cost

Only a world that has lost transactions is affected. The envelope, and those behind it, wait until the stored copy has left. The row then stays doubled until its copies meet again or a restore drops one.

## Review

An independent tester read the fix, and did not attack it directly. The tester's six soak tests on real processes, with kills, pauses, backups and restores, all held.
