# reports-5: `log --follow` exits when the store fails for a game's object

**Status:** fixed
**Class:** other broken promise

## How it showed

An independent tester of backups (a model) found it on real processes. The store answered 503 under `games/` for 15 s after a publish, and the feed exited. No line is lost, since a new run goes on from the cursor. A follower also exits if it starts during an outage.

## Cause

By reading: an unreadable game becomes `Error::Unusable`, and only `Error::Store` counts as an outage.

## Fix

The first case ended when the feed came to [read each transaction's own game](../a-warehouse-through-publishes.md). A follower now also waits, with a warning every 5 s:

- when the store fails at its start
- for a game that the agent has yet to store
- while the folder is empty or missing, once it has read the backup or has a cursor. Without a cursor, such a location at the start is more likely mistyped.

## Test

`a_follower_waits_for_a_folder_that_is_away`, in `crates/zonedb/tests/cluster/backup/history.rs`. Its first step was tried by hand without the fix, and the follower exited. The wait for a game has no test, since it begins only after 30 s.

## Cost

A follower with wrong credentials keeps warning, and does not exit.
