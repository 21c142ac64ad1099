# calls-6: After a publish that changes a call's parameters, a resent call does not get its first answer

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

A call committed, its exchange ended, and the answer was lost with the connection. A publish then added a required parameter. The resent call was refused with `BadArguments`, which a client reports as *unknown*, although the row still had its outcome. By reading, the same follows if the call is removed or comes to require a role, and a service's repeat over HTTP then gets 400, 401 or 404.
This breaks C5, and C11's "through any failure, move or publish ... a resent call waits for that same outcome". The section "Publishing" of `docs/game-api.md` says only that such a call fails.
`check_call` in `crates/gateway/src/connection/calls.rs`, and `call_arguments` for JSON, check a call against the newest game before any shard has looked for it in its record.
A call's table and `addressedTo` never change, so the gateway can still find the row. Let it ask the shard for the first answer without running the call, and refuse only if there is none. Otherwise put the exception into C5 and C11.

## Fix

No fix has been tried yet.

## Test

[`calls/publish_hides_first_answer.py`](../../known-bugs/calls/publish_hides_first_answer.py), which is expected to fail.
