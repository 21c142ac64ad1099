# calls-822: A stopping gateway holds new calls over HTTP for seconds, and answers them *unknown*

**Status:** fixed

## How it showed

An independent tester of the core suspected it by reading, as a cause of the answers in [calls-821](calls-821-resent-call-is-unknown-without-a-welcome.md). Its fixer showed it on real processes.
A gateway with four threads was asked to stop while one call waited for a paused zone. Of 12 requests that came a second later, 3 were refused at once, and 9 waited for 9 s and got 504.

## Cause

Each thread ends once it is idle, but the hub went on giving requests to all of them. A request that no thread had taken up was dropped as the process ended, and every dropped request was answered *unknown*.

## Fix

The hub of a stopping gateway gives no more requests to its threads. A request that no thread has taken up is refused with 503, which tells the service to send it again. All 12 requests now get that at once.

## Test

`a_request_that_a_stopping_gateway_drops_is_unknown_only_if_a_thread_had_taken_it_up`, in `crates/server/src/gateway/http_calls.rs`. That the hub refuses at once was checked only by hand, with the scene above.

## Cost

None.
