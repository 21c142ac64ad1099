# reed-7: An old token skips the queue at a gateway that has mirrored nothing lately

**Status:** fixed
**Class:** other broken promise

## How it showed

An independent tester of the client libraries (a model) found it on real processes. A token of 5 min 20 s got in at once at a gateway that had just been added, while five earlier newcomers waited there.

## Cause

`Door::may_skip_queue` measures a token's age from the latest stamp that a feed has brought, which is 0 until the first batch.

## Fix

A token now has [the date of its seal](logins-1-quiet-token-is-queued.md), and every gateway knows the nodes' time before it takes a client. That takes cluster version 4.

## Test

`an_old_token_waits_at_a_gateway_that_has_mirrored_nothing`, in the gateway's `door`. We saw it fail with the date ignored. The finder's script was not run again.
