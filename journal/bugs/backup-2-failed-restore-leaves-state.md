# backup-2: A failed restore left checkpoints behind, which a later restart took for a living shard

**Status:** fixed

## How it showed

A restore failed, and a second one on the same nodes went back to before the first shared table. After that table was published again and the nodes restarted, the shared shard
held the discarded world's rows, or all its nodes panicked.

## Cause

A node forgot the first restore's states and left their files. A replica then accepted a checkpoint at entry 1 beside a log that had begun empty.

## Fix

A node erases what one restore has staged when another sends its first piece, or when it joins any other cluster. A replica whose log was never trimmed ignores a checkpoint at entry 1.
That covers a power cut before the file is gone, and it brings back nodes that already have such a file. The format of checkpoints is unchanged.

## Test

`a_restore_erases_the_states_that_a_failed_one_has_left` and `a_failed_restores_checkpoint_is_not_taken_for_that_of_a_shard_which_began_empty` in `crates/node/tests/node/restoring.rs`.

## Cost

None.

## Review

An independent review followed a power cut after each write of a mark, a checkpoint and an erasure, by reading, and found no state that a later cluster would take for its own.
