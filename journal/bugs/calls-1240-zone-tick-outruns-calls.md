# calls-1240: Calls can miss a row that a zone's tick sends on as soon as it arrives

**Status:** fixed

## How it showed

The fixer of [calls-1001](calls-1001-row-outruns-its-calls.md) found it by reading, and then on real processes. An `everyZone` of 1 ms moved five rows over a border at every run, on disks that took 20 ms to sync.
Of 20 calls to them, 3 were refused as `unavailable`, though no server had failed. All 20 messages arrived. With a tick of 10 ms, no call was refused. The refusals are true, and nothing is lost.

## Cause

The row is in a zone only from its arrival until the next tick, and a gateway's attempts can all fall between those times. By reading, the same holds for a row that other rows' timers or messages keep moving.

## Fix

A first attempt at calls-1001, which has been undone, let a chased row pause by giving up its own runs that would move it. It was not extended to a run of the zone, which is one transaction for all its rows: whoever called one row could then hold up everybody's tick.
Keeping only that row back, as is done for a large owner, does not help, since the row then counts as in transit and takes no calls.
A request now gets ahead of its row, waits at the next writer and runs before that zone's tick, as [calls-1001](calls-1001-row-outruns-its-calls.md) describes. On real processes, 28 of 196 calls to two such rows committed before, and all do now.

[A row that has lapped a follower now stays for a moment](../stays.md). That serves the calls which were still refused:

- one that would do more than insert and update rows in place, such as move or delete a row, send, ask or set a timer, because running it first could hold off the row's own timers and messages for ever ([calls-1980](calls-1980-waited-calls-starve-their-row.md));
- one whose caller's arrival has not reached the row yet, in a game with `onConnect` or `onDisconnect`, for the same reason;
- one that may not wait, because it has over 16 KiB of arguments or the writer has no room;
- any call, while a commit takes over 250 ms or less than the gateway's round trip to the nodes.

## Test

`calls_and_lookups_catch_a_row_that_moves_on_at_once` in `crates/node/tests/node/chases.rs` shows the fix. `a_call_that_crosses_a_border_catches_a_row_that_a_tick_moves_on_at_once` in the same file fails without the stays.

## Cost

See calls-1001.

## Review

An independent tester reran the case on real processes, and all calls committed. The review of calls-1001 has what else it found.
