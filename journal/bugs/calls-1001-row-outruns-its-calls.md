# calls-1001: Calls and messages never catch a row that leaves each zone as soon as it arrives

**Status:** open

## How it showed

An independent tester of calls found it on real processes. Five rows stepped over a border and back on a timer of 16 ms, on disks that took 20 ms to sync.
Of 20 calls to them, 9 to 12 were refused as `unavailable`, and of 20 messages, 6 to 9 had not arrived after 15 s. This breaks L1. Release 0.2 did the same.

Its fixer found that gifts did not land either, so that a snapshot of the owner's rows never came. And a row that moved by sending messages to itself was reached by none of 20 calls and none of 20 messages.

## Cause

The timer was overdue when the row arrived, so the row left again in the same batch. Whatever follows a row also takes one commit for each border, so it never gained on it.

## Fix

One attempt was built and undone. A writer remembered the rows for which it had sent on a message, a gift or a request. When such a row came back, its own timers, ticks and messages could not send it on for 100 ms.
The tests then passed, and so did the tester's scene. But the pauses had no bound in sum, so a player could hold off its own timers for as long as it liked ([calls-1462](calls-1462-pause-holds-off-timers.md)).
That took only ordinary calls, and was worse than this bug.

What remains to be tried is to let a request that is ahead of its row wait at the writer, and to run it as soon as the row has arrived. That would cure calls, but not messages or gifts.

## Test

Four tests in `crates/shard/tests/shard/pursuit.rs` are expected to fail: `a_call_catches_a_row_that_moves_on_at_once`, `messages_catch_a_row_that_moves_on_at_once`, `gifts_catch_an_owner_that_moves_on_at_once` and `a_new_subscription_finds_a_row_that_moves_on_at_once`.

## Cost

None.
