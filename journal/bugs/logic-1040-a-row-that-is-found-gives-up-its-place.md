# logic-1040: A row that every search finds gives up its place, and its messages wait for its stopped home

**Status:** fixed

## How it showed

An independent tester found it on real processes. Messages were parked for 2,500 rows in a stopped zone. Ada sent 100 messages a second to Bob, who stood in a healthy zone and whose home was the stopped one. After 30 s about 200 of them went into the queue to the stopped zone, and stayed there (L3).

## Cause

It was a fault in the fix of [logic-22](logic-22-messages-stop-going-round-a-stopped-home-once.md). That counted every review at which a row had some parked message as a search in vain. A row that is sent to all the time has a new one at each review.

## Fix

The count begins again whenever the row is found.

## Test

`a_row_that_every_search_finds_keeps_its_place_among_many_that_none_does`, in `crates/shard/tests/shard/moves.rs`.

## Cost

None.

## Review

An independent tester reran the first case, and it held. Beyond that, the tester only read the fix.
