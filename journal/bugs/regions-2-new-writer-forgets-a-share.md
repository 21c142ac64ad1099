# regions-2: The directory's next writer forgets a share that has just been lowered

**Status:** open

## How it showed

In the record check's extra `hosts`, a gateway sent everything 250 ms late. The directory emptied it after 4 s, and changed its writer 4 ms later. The new writer gave that gateway 18 of the 32 zones, and emptied it again 6 s later.
No client missed anything. The manual says that the directory's next writer keeps the shares.

## Cause

Shares are not in the directory's log. They reach its other replicas in the answers to their nodes' reports, so a successor lacks any change since its last report.

## Fix

There is none yet. The writer could send the shares to its followers before it proposes a plan that rests on them.

## Test

`testing/known-bugs/run regions-2` kills the writer as soon as it has emptied such a gateway, which then has a third of the zones again for about 2 s. With a pause of 3 s before the kill, it stays empty.
