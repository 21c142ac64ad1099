# calls-440: A snapshot lacks a row that a request of its client's call has sent to a third zone

**Status:** open

## How it showed

A call in one zone asks a row in a second, whose request creates a row in a third. The client is answered and subscribes to that place. If the row is still in transit, the snapshot lacks it, and it follows as a change. This breaks S5.

## Cause

A snapshot reads the zone of the answer, but not the other zones of the exchange. Only the second zone knows of the row.

## Fix

None yet. A hello names only the zones of the answers. To read every zone that those need would read most of the world, and would wait for unrelated zones that have stopped (L3).

## Test

`a_snapshot_has_a_row_that_a_request_of_its_clients_call_has_sent_on_its_way` in `crates/gateway/tests/gateway/open_bugs.rs`, which is expected to fail.

## Cost

None.
