# calls-821: A call that has run is answered *unknown* if its next gateway refuses it without a `Welcome`

**Status:** fixed

## How it showed

In four runs of the record check by an independent tester of the core, seven resent calls that had run were answered *unknown* within 0.3 to 1.9 s. An edge should give up on such a call only after ten seconds (C5).
The tester suspected this cause and [calls-822](calls-822-stopping-gateway-drops-http-calls.md) by reading, and tests confirmed both. The records were not kept, so we cannot say which of the seven had which cause, or that none had a third.

## Cause

A gateway that cannot welcome a client within 1.5 s refuses its calls and hands it back. The fix of [calls-400](calls-400-resent-call-is-unknown-after-one-refusal.md) asks only a gateway that has welcomed the client for a call's first answer.
After any other's refusal, the edge answered *unknown* at once.

## Fix

Such a gateway is about to end the client's route, so the edge ignores its refusal of a call that may have run. The call goes to the next gateway. If there is none, the connection is closed and the client sends the call again itself.

## Test

`a_call_that_may_have_run_outlasts_a_gateway_that_refuses_it_without_a_welcome`, in `crates/edge/src/edge/tests.rs`.

## Cost

Such a call is answered later. Calls that no gateway can have run are refused as early as before (C8).
