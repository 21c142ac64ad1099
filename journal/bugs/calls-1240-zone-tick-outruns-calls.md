# calls-1240: Calls can miss a row that a zone's tick sends on as soon as it arrives

**Status:** open

## How it showed

The fixer of [calls-1001](calls-1001-row-outruns-its-calls.md) found it by reading, and then on real processes. An `everyZone` of 1 ms moved five rows over a border at every run, on disks that took 20 ms to sync.
Of 20 calls to them, 3 were refused as `unavailable`, though no server had failed. All 20 messages arrived. With a tick of 10 ms, no call was refused. The refusals are true, and nothing is lost.

## Cause

The row is in a zone only from its arrival until the next tick, and a gateway's attempts can all fall between those times. By reading, the same holds for a row that other rows' timers or messages keep moving.

## Fix

None. An attempt at calls-1001, which has been undone, let a chased row pause by giving up its own runs that would move it. It was not extended to a run of the zone, which is one transaction for all its rows: whoever called one row could then hold up everybody's tick.
Keeping only that row back, as is done for a large owner, does not help, since the row then counts as in transit and takes no calls.
What remains to be tried is to let a request that is ahead of its row wait at the writer, and to run it as soon as the row has arrived.

## Test

`a_call_catches_a_row_that_a_tick_of_the_zone_moves_on_at_once` in `crates/shard/tests/shard/pursuit.rs` shows it, and is expected to fail.

## Cost

None.
