# queries-530: A snapshot lacks a row that its client's call has given to an owner in another zone

**Status:** open

## How it showed

A call creates a row for an owner in another zone, or gives one to it. The client is answered, and subscribes to that owner's rows. If the row is still on its way through a third zone, the snapshot lacks it, and it follows as a change. This breaks S5.

## Cause

A zone that does not know where an owner is sends its rows to the home of the owner's key, which sends them on. The snapshot reads the zone of the answer and the owner's zone ([queries-16](queries-16-snapshot-lacks-own-move.md)), and the row is in transit to the home, in the home, or in transit from it.

## Fix

None has been tried. Once the home has taken the row, the zone of the answer knows nothing of it. So a snapshot would have to read the rows of every owner's home, and of the zones that the owner has just left, or the answer would have to wait until the row is with its owner.

## Test

`a_snapshot_has_a_row_that_its_clients_call_has_sent_by_way_of_its_owners_home` in `crates/gateway/tests/gateway/open_bugs.rs`, which is expected to fail.

## Cost

None.
