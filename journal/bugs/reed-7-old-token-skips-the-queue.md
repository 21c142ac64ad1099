# reed-7: An old token skips the queue at a gateway that has mirrored nothing lately

**Status:** open
**Class:** other broken promise

## How it showed

An independent tester of the client libraries (a model) found it on real processes. A token of 5 min 20 s got in at once at a gateway that had just been added, while five earlier newcomers waited there.

## Cause

`Door::may_skip_queue` measures a token's age from the latest stamp that a feed has brought, which is 0 until the first batch.

## A fix to try

Give that stamp a floor from the nodes' checkups.

## Test

None yet. The finder's script needs a harness that is not in this repository.
