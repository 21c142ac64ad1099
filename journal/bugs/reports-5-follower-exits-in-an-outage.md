# reports-5: `log --follow` exits when the store fails for a game's object

**Status:** partly fixed
**Class:** other broken promise

## How it showed

An independent tester of backups (a model) found it on real processes. The store answered 503 under `games/` for 15 s after a publish, and the feed exited. No line is lost, since a new run goes on from the cursor. A follower also exits if it starts during an outage.

## Cause

By reading: an unreadable game becomes `Error::Unusable`, and only `Error::Store` counts as an outage.

## A fix to try

Since the feed [reads each transaction's own game](../a-warehouse-through-publishes.md), it waits through that fault, and the finder's script holds. The other cases have not been tried again: a start during an outage, a game that the agent cannot upload for 40 s, and a folder that is empty for a while.
With `--follow`, retry everything but a proved gap, another cluster or a fork.

## Test

None shows the other cases.
