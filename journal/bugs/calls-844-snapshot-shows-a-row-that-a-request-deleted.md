# calls-844: A snapshot shows a row that a request has deleted, if the row had just come to the request's zone

**Status:** fixed

## How it showed

An independent tester of the fixes to streams found it on real processes. It is the case of [queries-840](queries-840-snapshot-shows-a-deleted-newcomer.md), but the caller is in a third zone and asks the wolf to delete itself. 10 of 10 snapshots had the wolf. This breaks S5.

## Cause

The zone of the answer needs the zone of the request, and that needs the zone which the row has left. But needs are not transitive, and the snapshot does not read the zone of the request.

## Fix

Each step of a call's exchange adds to its message the positions at which the rows that it wrote left other zones. The transaction of the answer needs them.

## Test

`the_transaction_of_an_answer_needs_the_departure_of_a_row_that_a_request_has_written` in `crates/shard/tests/shard/exchanges.rs`.

## Cost

An exchange's messages, and the needs of its last zone, grow by a few bytes for each zone that those rows have been in.

## Review

An independent tester reran the script that first showed the bug on real processes, and it held. So did 643 snapshots of clients' own writes while nodes were killed.
