# calls-570: A writer that had been replaced could say that a call had not run

**Status:** fixed

## How it showed

A writer was paused and replaced, and a call committed at its successor. The old writer woke, and answered an inquiry about that call with "not run".
A client would then be told *unknown* in place of the first answer (C5). A service that repeats a request over HTTP would get 400, 401 or 404, which tells it to correct the request.

## Cause

The inquiries of calls-6 and calls-400 were answered from the writer's memory. Only a commit shows that a writer is still the latest.

## Fix

The answer "not run" takes an empty transaction, and waits for its commit, as the answer that a row does not exist already did.

## Test

`a_writer_that_has_been_replaced_does_not_say_that_a_call_has_not_run` (node).

## Cost

Refusing an invalid call that may be a resend takes one small transaction in its row's zone, which counts against its caller. If the zone stops just then, the call can end *unknown*, as a valid one can.
