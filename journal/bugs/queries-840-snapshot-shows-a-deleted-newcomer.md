# queries-840: A snapshot shows a row that its client's call has deleted, if the row had just come to the call's zone

**Status:** fixed

## How it showed

An independent tester of the fixes to streams found it on real processes. A wolf walks from zone 0 to zone 1, where a call deletes it. The caller is answered, and subscribes to the place that the wolf has left.
With a delay of 400 ms from zone 0 to the gateway, 10 of 10 snapshots had the wolf. This breaks S5 and K4. The second fix of [queries-16](queries-16-snapshot-lacks-own-move.md) caused it.

## Cause

That fix stopped snapshots from reading a zone in which the call had sent no row. But that zone's needs had also kept the snapshot from reading another zone from before the row left it.

## Fix

The reply to a call that has sent nothing carries the positions at which the rows that it wrote, and their owners, left other zones (`note_trails` in `crates/shard/src/arrivals.rs`).
The gateway treats them like the positions of answers. So no snapshot reads those zones any earlier, and none has to wait for the zone that answered.

## Test

`an_answer_that_has_sent_nothing_says_where_the_rows_that_it_wrote_have_left` in `crates/shard/tests/shard/moves.rs`, and
`a_snapshot_does_not_read_a_zone_from_before_a_row_that_its_clients_call_has_deleted_left_it` in `crates/gateway/tests/gateway/own_writes.rs`.

## Cost

A call looks up the trail of each row that it writes. Its reply to the gateway grows by a few bytes for each zone that those rows have been in. We have not measured this under load.

## Review

An independent tester reran the script that first showed the bug on real processes, and it held. So did nine variants of it, and 643 snapshots of clients' own writes while nodes were killed.
