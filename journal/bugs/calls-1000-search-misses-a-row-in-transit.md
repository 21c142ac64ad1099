# calls-1000: While its key's home is stopped, calls to a row that often crosses borders are refused

**Status:** fixed

## How it showed

An independent tester of calls found it on real processes. A zone had lost its majority, and 60 rows whose keys have that home crossed between two healthy zones every 250 ms, on disks that took 50 ms to sync.
Of one call to each, through a gateway that did not know where they were, 13 to 18 were refused as `unavailable`. This breaks L3.

## Cause

The gateway asks the nodes for such a row twice before it refuses the call. A writer answered only for a row that it held, so nobody answered for a row in transit.

## Fix

A writer also answers for a row that it has sent in an envelope which has not been acknowledged (`Shard::leads_to`). Its pointer then leads the call on. The answer is only a hint, as before, so it cannot make a call run twice or out of order.
It does not answer if the destination is known to have stopped. That zone may have sent the row on without acknowledging it, and the answer would then compete with the right one.

## Test

`a_search_finds_a_row_in_transit_unless_its_destination_has_stopped` in `crates/shard/tests/shard/pursuit.rs` fails without the fix. In three runs of the tester's scene, none of the 60 calls was refused.

## Cost

A search costs each writer up to two more lookups for each row. If a destination stops between sending a row on and acknowledging it, a search can name the wrong zone until that stop is noticed, which takes about 3 s.

## Review

An independent tester reran the first case, and chased rows through 71 kills, pauses, isolations and power losses. None of about 55,000 calls, and no timer or message, was lost or doubled.
