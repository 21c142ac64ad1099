# queries-2950: An owner's event is sent twice

**Status:** fixed

## How it showed

In seed 9101 of the record check, a client heard one decree of its guild twice on one connection, which breaks S3 and S8. No release has the bug, which came with `dda00bc5`.

## Cause

The guild went from zone 23 through 20 to 9, and the decree was logged in 20. The gateway's feed of 23 lagged, so the stream had left 20 when it heard that 23 had passed a row of the guild on to 20.
The walk followed that row, and so read 20 again from the row's timestamp, which was before the decree's.

Rows of a shard that joins count only above the client's floor. But an owner's events skipped that test in every shard, on the grounds that they are logged where the owner is.

## Fix

An event skips the test only in a shard where the walk has the owner at that moment.

## Test

`an_owners_event_is_not_sent_again_when_a_late_gift_leads_back_to_its_zone` in `crates/views/tests/oracle/scenes.rs`. Without the fix the checker rejects that scene. The oracle's own evaluator accepts it, so only the checker guards against this.

## Cost

Each of an owner's events takes a look at the owner's whereabouts.
