# k-large-zone: A zone of millions of rows waits for seconds at each change of writer, and one script can hold its node

**Status:** open
**Class:** hang or crash

## How it showed

A reviewer of the documents and the code (a model) listed it. Such a zone refuses calls for 3 to 10 s, and the directory moves its writer like any other. A wide `ctx.between`, a border's snapshot or a shared index stalls the node's other zones. So does one script that runs away, for about 270 ms (k-long-run). The promise concerned is L3.

## Cause

Only writers keep indexes, and those steps are not done in slices. [The entry on large zones](../large-zones.md#measured) has the figures.

## A fix to try

Move no such writer for balance, stop a search at its steps before it sorts, and give a function that has run away a lower limit.

## Test

None, since only a timing shows it.
