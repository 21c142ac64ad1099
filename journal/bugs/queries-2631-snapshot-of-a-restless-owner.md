# queries-2631: The first snapshot of a restless owner's rows is put off again and again

**Status:** open

## How it showed

Ten players in a world of 2 by 2 zones each owned about 1,200 rows, and crossed a border at every step. A new subscription to `ownedBy` got empty frames, and no `Stalled`, before its snapshot. No fault was needed.
On a machine with a load of 220 to 300, that took 0.6 to 20 s in 11 tries, and once over 30 s in a longer run. Commit 23e19fe7 took 0.1 to 6.4 s in 15 tries beside it. Every result was right.

## Cause

It has not been traced. It may be that of [queries-1963](queries-1963-slow-catching-up-fetches-mirrors-again.md), with a smaller owner.

## Test

It has none yet.
