# replication-1161: Snapshots of the rows near borders flood a slow link for ever

**Status:** fixed

## How it showed

The fixer of [replication-1041](replication-1041-snapshots-never-finish-over-a-slow-link.md) found it by reading, and showed it on the cores. Three idle zones each had 1 MB of rows that their neighbours see, and the links carried 8 Mbit/s. After one delay of 700 ms, the links stayed full for as long as the test ran.

## Cause

A writer that had heard nothing from a neighbour for 400 ms asked for a snapshot. A snapshot that took longer than that to arrive caused the silence that asked for the next.
After 2 s of silence the writer also dropped its copies, so the next update, which had only been late, was a gap and asked for a snapshot too.

## Fix

A request says whether it is only for silence. A writer that is already sending updates to that node ignores such a request, because its heartbeats will show any gap.
Copies that have grown too old are hidden instead of dropped. If the next update follows on from them they are used again, and otherwise they are dropped then.

## Test

`late_updates_of_a_border_start_no_flood_of_snapshots` and `nor_do_updates_that_are_seconds_late`, in `crates/node/tests/node/slow_links.rs`.

## Cost

The request has one more field. A writer keeps its copies of a stopped neighbour's rows in memory, as it does those of a running one.
A zone whose new writer is on the same node as its last one may wait for a heartbeat, which is up to 250 ms, before it sees its neighbours' rows.

## Review

This bug had no first case on real processes to run again. An independent tester ran 53 rounds of cut links, kills and pauses, and they left the rows near borders right.
