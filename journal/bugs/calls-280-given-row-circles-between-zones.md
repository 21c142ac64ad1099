# calls-280: A row that is given to an owner in a stopped zone can circle between two healthy zones

**Status:** fixed

## How it showed

A player went from its home to a second zone and on to a third, which stopped before the home had heard of that.
Ninety seconds later, one item that was given to the player made three transactions on each hop between the two healthy zones, as fast as they could commit (L3).

## Cause

The second zone had forgotten where the owner went, so it sent the item to the owner's home, which sent it back. The fix of [calls-7](calls-7-message-circles-between-zones.md) parks only messages.

## Fix

A zone that forgets where a row went tells that row's home, in the same queue as anything that it later sends there for the row. The item then waits in the queue to the stopped zone.
An earlier attempt kept the pointer while its zone was known to have stopped. It failed if the writer heard of the stop only after the pointer had expired.

## Test

`a_row_given_to_an_owner_in_a_stopped_zone_does_not_circle_between_healthy_zones`, in `crates/shard/tests/shard/moves.rs`.

## Cost

A new kind of envelope. Every 15 s a busy zone sends at most one of them to each home, which is never more than the notices of the same moves.

## Review

An independent review looked for old news that could turn a pointer to the wrong zone, such as that of a key which is deleted and loaded again, or of a restored world. Both are guarded against. Pointers expired in 152 of 500 new seeds, and all passed.
