# hooks-18: One call that was born under a clock far ahead ties a row to a zone that it has left, until that time comes

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

If the row's record of calls is archived when it moves, `ArchiveRef::must_be_searched_for` (`crates/shard/src/archives.rs`) is true for every later call of other callers, since all are born before that one.
They then need the old zone, against L3. `prune_archives` also stops at that archive, so the row's later archives in that zone never expire. Keep births that are far ahead of the writer's clock out of the archive's bound.

## Fix

No fix has been tried yet.

## Test

None yet.
