# stores-4: A staging player's number made the live world generate the staging world's keys

**Status:** fixed

## How it showed

An independent tester of the fixes (a model) put a number just below a staging world's first key into a column, and loaded that row into the live world. Both then generated the same keys.

## Cause

An export took any key below its shard's counter for its own, also in the range that a restore had skipped. [ops-13](ops-13-a-players-number-uses-up-a-new-zones-keys.md) had closed that only for absent shards.

## Fix

One rule replaces both cases: a range of which the world has no record counts as its own only as far as it has rows.

## Test

`backup::files::a_restored_world_refuses_a_later_meaning_and_claims_none_of_the_keys_that_it_has_skipped`.

## Cost

An export passes over the rows once more. A key that was loaded at the first cluster version, and lies beyond both the first block and the last such key that still has a row, is not reserved in the next world.
