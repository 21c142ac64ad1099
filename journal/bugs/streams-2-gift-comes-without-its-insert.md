# streams-2: After a partition, a query by owner misses a gift's insert

**Status:** fixed

## How it showed

An independent tester of live queries (a model) deleted an owner in a zone that was cut off, and had its home send it an item. If another client had opened a short mirror of the home, the item came only as an `enter`. The simulator's seed 440102321, known as x-seed-440102321, had the same shape.

## Cause

`Reader::join` asked for no past if the client's floor, or what its frontier needed, was within the mirror. The walk then began wherever the mirror's history did.

## Fix

Every frame is an [exact cut](../exact-cuts.md) at one time, up to which all its zones have been heard. A joining zone's history must reach back to the join. If no replica has that, the stream is reset.

## Test

`a_deleted_owners_home_is_read_from_the_deletion_whatever_its_floor_and_its_mirror` in `crates/gateway/tests/gateway/cuts.rs`. The tester's script now gets the insert.

## Cost

Those of [exact cuts](../exact-cuts.md#costs).
