# calls-1001: Calls and messages never catch a row that leaves each zone as soon as it arrives

**Status:** fixed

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

The second attempt never holds the row back. It lets the request get ahead instead. Waiting at the writer would not have been enough, since a request was sent on only when the departure had committed, and the row's envelope then came first.

- A gateway *chases* a row once its requests have followed that row through three moves without an answer. Until then nothing has changed.
- A writer sends a chasing request on at once, before the departure has committed. That is only a hint. If the departure is undone, the request is declined at the next zone, the chase ends, and the gateway goes back to the source as it always did.
- The next writer keeps the request for up to 250 ms, and runs it just after the row's envelope. It keeps at most 256 requests, 32 for each caller, with at most 16 KiB of arguments each. The caller is charged for the run.
- A waiting request has done nothing, like one that the network has delayed. Its order and its first answer are checked when it runs. A writer that is deposed declines what waits.
- A call that has waited may only insert and update rows in place. Otherwise a stream of such calls could take a row away from its timers and messages at every arrival, which would bring back calls-1460 and calls-1462.
  At first only moves were forbidden, which caused [calls-1980](calls-1980-waited-calls-starve-their-row.md).

On real processes with disks that took 20 ms to sync, 120 of 784 calls to eight such rows committed before, and three of eight new subscriptions had no snapshot after 5 s. Now all 784 commit, once and in order, and each snapshot comes within 0.2 s.
All 960 calls also committed in a run in which each node was killed in turn.

Messages and gifts are part of the log, so they cannot be sent on before a commit. [A row that has lapped a follower now stays for a moment](../stays.md), in which they catch up.

## Test

`calls_and_lookups_catch_a_row_that_moves_on_at_once` in `crates/node/tests/node/chases.rs` shows the fix, and that file also tests the bounds and a change of writer. It replaces three tests of the shard alone, which cannot keep a request.
`a_row_that_keeps_leaving_is_chased_until_a_request_has_got_ahead_of_it` tests the gateway's part, and `a_chasing_call_is_sent_on_at_once_and_moves_no_row_after_it_has_waited` the shard's.
Both have been seen to fail with their part of the fix taken out: the first when the gateway never begins a chase, and the second both when the writer holds a chasing request until the commit, and when it lets a call that has waited move its row.

Two tests in `crates/shard/tests/shard/pursuit.rs` fail without the stays: `messages_catch_a_row_that_moves_on_at_once` and `row_transfers_catch_an_owner_that_moves_on_at_once`.

## Cost

A request between servers that follows a move has one more byte. A call to such a row takes about five commits. A writer keeps up to about 4 MiB of waiting requests, whose runs count against the time for timers and messages.
If a node dies while a call waits there and the zone then stays down, that call ends as *unknown* where it might have been refused.

## Review

An independent tester attacked the second attempt on real processes. The first case holds. The tester found one regression, [calls-1980](calls-1980-waited-calls-starve-their-row.md), and one older bug, [calls-1981](calls-1981-messages-to-itself-hold-off-timers.md).
It also saw calls that `ask` on a chased row end as *unknown* with no fault, where most had been refused before. The fix of calls-1980 keeps such calls from running after a wait.
