# leads-23: After a restart, players see none of their own steps for up to 16 s

**Status:** fixed

## How it showed

An independent tester who followed up other testers' leads (a model) restarted all servers under twelve players, who each owned 500 rows and kept changing zones. They saw none of their own steps for up to 16 s.

## Cause

It was not traced by itself. The players kept calling while their first snapshots waited for cold mirrors, which is the history of [ledger-5](ledger-5-calling-client-gets-no-snapshot.md).

## Fix

The commit that fixed ledger-5 and [stress-9](stress-9-steady-subscribing-starves-every-snapshot.md) ended it. In the tester's script the longest wait was 6 to 11 s in three runs before, and at most 0.5 s in four runs after.

## Test

That of ledger-5.

## Cost

None.
