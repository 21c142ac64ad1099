# x-parked-turns: One payer's waiting messages hold up everybody's to the same row

**Status:** fixed

## How it showed

An independent tester of large rows (a model) suspected it from reading, and a test on the cores showed it. A guest had 100 returned messages waiting at a quota on a shared row.
Another caller's had to wait there for a moment, and then did not run although their own cause was gone.

## Cause

A message that meets a quota makes its row rest for 0.5 to 5 s, and the row's parked messages were then tried in order. So each of the guest's cost the others a rest.
Each new one also began the rest afresh, so a few a second kept any from being tried.

## Fix

The payers take turns after a rest, and one keeps its turn while its messages run. A message that comes during a rest does not prolong it.

## Test

`messages_that_wait_at_a_quota_hold_up_no_other_payers_to_their_row`, in `crates/shard/tests/shard/every_quota.rs`.

## Cost

Each change of payer reads through the row's parked messages. A message that waits still does so for one rest for each other payer whose messages cannot run.
