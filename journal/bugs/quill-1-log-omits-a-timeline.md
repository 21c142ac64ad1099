# quill-1: `log --from` silently omitted a timeline that began during a zone's outage

**Status:** fixed
**Class:** wrong answer

## How it showed

An independent tester of the operator's tools (a model) left a zone without a majority, and restarted the other nodes. `sql --from` had 25 calls of a healthy zone. `log --from` printed 5, and ended with status 0.

## Cause

A reader entered a later timeline only at a segment that said where every shard's log begins. The stopped shard's never did.

## Fix

A reader also enters a timeline that has a partial moment. It fails there if any log has a hole, and a hole in the stopped shard's log fails the page that shows it.
To enter every timeline at once was rejected. A feed's cursor would then move into the first segments of a copy's timeline, which the operator is about to delete.

## Test

`the_history_has_a_timeline_that_begins_during_an_outage`, in `crates/backup/tests/moments/outages.rs`, was seen to fail without the fix. The finder's script holds on real processes.

## Cost

A reader makes one more request for each timeline that it enters.
