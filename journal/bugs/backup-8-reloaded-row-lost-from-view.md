# backup-8: A deleted row that was loaded again vanished from a client's view

**Status:** fixed

## How it showed

A row with a minted key was deleted in one zone and loaded into another. A gateway that had missed the deletion sent the insert first and the removal afterwards.

## Cause

A key's home drops the trail of a deleted minted key, so the new row's arrival needed nothing of the zone that deleted the old one.

## Fix

A home remembers the set of shards that its deleted rows had been in. A loaded row whose key may have been used is given a trail with the home's needs of those shards. Giving it all the home's needs was rejected, because a load into a new world would then store thousands of entries for each row.

## Test

`a_minted_key_that_is_loaded_again_arrives_after_the_deletion_of_its_earlier_row`

## Cost

Logs and checkpoints have a new record, at most once for each pair of shards. A row that is loaded into a world with a past carries a few bytes for each of those shards.

## Review

An independent review read the fix and ran the script again, which held. It tried no other order of events. A home knows only of the deletions since its upgrade.
