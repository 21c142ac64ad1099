# leads-30: Events for another zone count as messages

**Status:** fixed

## How it showed

An independent tester of other testers' leads (a model) found it on real processes. A run with 2,500 messages and 2,500 such events was rejected, although 4,096 of each are allowed.

## Cause

Such an event travels as a message, and was counted as one.

## Fix

It counts as an event.

## Test

In `crates/shard/tests/shard/charges.rs`, `events_for_other_zones_do_not_count_as_messages`.

## Cost

A run can no longer emit 4,096 events at home and as many again abroad.
