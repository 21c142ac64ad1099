# upgrades-2: An ordered message to a row whose migration has failed does not wait

**Status:** fixed

## How it showed

An independent tester of upgrades and migrations (a model) found it on real processes. The plain message arrived after the correction. The ordered one became a dead letter, and a timer's request vanished.

## Cause

Each kind of message read the transaction's flags in its own way.

## Fix

One function now decides for all of them, and all wait for a row that is not ready. A failed request of which nobody hears becomes a dead letter. See [the design](../committed-work.md).

## Test

In `crates/shard/tests/shard/unready_rows.rs`, `every_kind_of_message_waits_for_a_failed_migration_to_be_corrected`.

## Cost

A call whose request waits for over 30 s is told *unknown*, where it failed at once.
