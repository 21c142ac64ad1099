# seals-4: A staging export claims keys that the live world has minted since, which then refuses the rows

**Status:** fixed

## How it showed

An independent tester of the newest fixes (a model) made a staging row name a tree that the live world had planted after the copy. The live world refused that row, as naming a key of the staging cluster.

## Cause

The fix of [stores-11](stores-11-unrecorded-key-is-generated-again.md) claimed every unrecorded key of the first block that lay below its shard's counter. In a restored world, that includes the keys which the restore has skipped.

## Fix

A skipped range counts as a load's only if it has a row, or ends within the first block. A restore always skips beyond that.

## Test

`backup::relatives::a_staging_row_may_name_a_key_that_the_live_world_has_minted_since_the_copy`.

## Cost

A range that release 0.3 has loaded joins the one that a restore skips, if its shard has minted nothing in between. It is then claimed up to the end of the block while it has a row, and not at all once all its rows are deleted.
