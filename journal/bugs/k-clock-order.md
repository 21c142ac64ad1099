# k-clock-order: After a restart without some machine, two zones' transactions can be misordered

**Status:** open
**Class:** wrong answer

## How it showed

A reviewer of the documents and the code (a model) listed it. A member of a guild can then hear lines from outside its membership, against R7. The fault model excepts it. It has not been seen on real processes.

## Cause

Since [healing](../healing.md), the logical clock starts again once a majority of each shard has answered, and an absent node may have given out later timestamps.

## A fix to try

Release 0.4 waited for every node, which stopped the world beside one dead machine. No rule that has both is known yet.

## Test

None.
