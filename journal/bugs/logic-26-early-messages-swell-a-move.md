# logic-26: Ordered messages that wait for a predecessor are not counted in their row's move

**Status:** fixed

## How it showed

It was found by reading. In the test, the move of one small row for which 1 MB of messages waited logged 1 MB. A few senders could take that beyond the 512 MiB at which a node gives up its disk.

## Cause

The move released each early message by logging it again as an errand.

## Fix

A new note of about 20 bytes makes an errand of the message that the shard already holds. Each errand is then a transaction of its own.

## Test

In `crates/shard/tests/shard/completing.rs`: `the_ordered_messages_that_wait_for_a_row_do_not_add_their_size_to_its_move`.

## Cost

The log has a new note, `EarlyReleased`.

## Review

An independent review read the new note and its undoing, also in pictures of a writer with uncommitted transactions, and found no fault.
