# backup-12: The store lost the game, and the status went on naming restorable moments

**Status:** fixed

## How it showed

20 s after the game was deleted from the store, the status had no trouble, and no moment could be restored.

## Cause

The agent stored a game once for each of its starts, and its look at the store left the game out.

## Fix

The agent looks for the games of the newest moment, and starts again if one is missing, which stores it. It also stores the game with every set of snapshots, so a rule that expires old objects does not take it first.

Once a minute it also reads back the newest snapshots, the segments since and the games (`inspection.rs`). It treats a damaged object as a missing one: it takes new snapshots, and reports the moments that are lost as a gap.
S3 checks its own objects, so there it reads only those whose tags are new. Damage that is done after one look cannot be known before the next.

## Test

`a_game_that_the_store_has_lost_is_noticed_and_comes_back_with_the_next_snapshots` and `a_damaged_object_is_noticed_by_the_agent`, in `crates/backup/tests/moments`

## Cost

One more write with each set of snapshots. Each object in S3 is read back once. In a folder, the newest snapshots and the log since are read every minute.

## Review

An independent review damaged an object instead of deleting it, which the first fix did not notice for up to an hour.

The script that first showed the bug could stop with an error, when a temporary file of the agent vanished from the folder that it was deleting. A copy that moves the folder out of the store in one step finds the backup mended, and still shows the bug on `501c02f`.
