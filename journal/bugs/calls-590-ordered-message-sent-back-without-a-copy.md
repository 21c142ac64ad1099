# calls-590: Without a copy of the shared tables, an ordered message could be sent back instead of waiting

**Status:** fixed

## How it showed

A zone had no copy of the shared tables, and an ordered handler read one only when `ctx.random()` said so, as a roll for loot does. Of 60 messages, 9 came back to their sender as failed.

## Cause

The fix of [calls-421](calls-421-zones-wait-for-the-shared-shard-after-a-restart.md) ran an ordered handler once on trial, to see whether it had to wait, and then again in earnest. If only the second run read a shared table, the message already counted as taken.
By reading, the trial also charged a large move twice, and logged its searches twice.

## Fix

The handler runs once. The message counts as taken only after that run, and before its effects are carried out.

## Test

`an_ordered_message_that_reads_a_shared_table_only_by_chance_is_not_sent_back` in `crates/shard/tests/shard/unserved.rs`.

## Cost

None.
