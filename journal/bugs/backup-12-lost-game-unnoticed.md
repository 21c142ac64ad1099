# backup-12: The store lost the game, and the status went on naming restorable moments

**Status:** partly fixed

## How it showed

20 s after the game was deleted from the store, the status had no trouble, and no moment could be restored.

## Cause

The agent stored a game once for each of its starts, and its look at the store left the game out.

## Fix

The agent looks for the games of the newest moment, and starts again if one is missing, which stores it. It also stores the game with every set of snapshots, so a rule that expires old objects does not take it first.

## Test

`a_game_that_the_store_has_lost_is_noticed_and_comes_back_with_the_next_snapshots`, in `crates/backup/tests/moments`

## Cost

One more write with each set of snapshots.

## Review

An independent review damaged an object instead of deleting it.

**Still open:** the agent only looks whether objects are listed. After a segment has been damaged, the status names moments that cannot be restored until the next snapshots, by default for up to an hour.
`verify` and a restore say so, and the retention keeps the earlier moments. To notice it, the agent would have to read the whole backup again and again.
`a_damaged_segment_is_noticed_by_the_agent` is expected to fail.
