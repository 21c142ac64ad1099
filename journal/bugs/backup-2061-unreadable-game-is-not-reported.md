# backup-2061: A game that stayed unreadable was not reported, and the agent started over at every look

**Status:** fixed

## How it showed

An independent tester of the fix for [backup-1840](backup-1840-unreadable-object-stops-every-restore.md) had a store take the writes of games and fail their reads. No restore worked. After 50 s the status had no trouble, and the agent had started over 7 times.

## Cause

The agent concluded that starting over had not helped only once it had new snapshots. For a game it takes none, and only stores the game again.

## Fix

If only games are unreadable, and the agent has started over since it last read everything back, the look fails. After two such looks `zonedb status` says that the backup cannot be checked. That it lists no gap is the open part of backup-1840.

## Test

`an_agent_starts_over_only_once_for_a_game_that_stays_unreadable`, in `crates/backup/tests/moments/unreadable.rs`, fails without the fix. The tester's case passes on real processes.

## Cost

None.

## Review

An independent tester ran the script that first showed the bug against the fix, and it holds.
