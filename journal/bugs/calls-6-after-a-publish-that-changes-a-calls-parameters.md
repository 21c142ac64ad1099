# calls-6: After a publish that changed a call's parameters, a resent call did not get its first answer

**Status:** fixed

## How it showed

A call committed, and its answer was lost with the connection. A publish then added a required parameter. The resent call was refused, which a client reports as *unknown* (C5, C11). The same followed if the call was removed or came to require a role, and over HTTP.

## Cause

A gateway checked a call against the newest game before any shard had looked for it in its record.

## Fix

Such a call becomes an *inquiry*, which gets the first answer and never runs. The call is refused, with the same error as before, only if its row has no record of it.
A schema keeps the address of each call that has been removed. Calls in JSON and over HTTP become inquiries too. Nothing is looked up on a session's first connection ([calls-900](calls-900-first-connection-is-looked-up.md)), or for a call's name or arguments before a world's second game.

## Test

- Gateway: `a_resent_call_that_the_new_game_does_not_take_gets_its_first_answer_or_else_is_refused`
- Shard: `an_inquiry_gets_a_call_s_first_answer_wherever_that_is_kept_and_never_runs`
- JSON: `a_json_call_that_does_not_fit_the_game_is_an_inquiry_if_it_may_have_been_sent_before`
- Real processes: `a_repeated_request_gets_its_first_answer_after_a_publish_has_changed_or_removed_its_call`

## Cost

Such a refusal takes a round trip to the row's shard, and a small transaction, and is `Unavailable` while that shard is stopped. Format: the stored schema lists removed calls, which clients are not sent. Protocol between servers: one new decline.

## Review

An independent review showed that a replaced writer could deny a call that had run ([calls-570](calls-570-deposed-writer-denies-a-call.md)). A guest may send a name that starts with `?:`, but it finds only its own session's answers, runs nothing,
and is charged as for any call. A gateway that has not yet heard of a publish cannot look up a call which that publish added, and refuses it as unknown to the game.
