# wren-2: A failed subscription stopped the renewal of an idle client's seal

**Status:** fixed
**Class:** other broken promise

## How it showed

An independent tester of the later fixes (a model) attacked the fix of [flint-1](flint-1-rotation-resets-an-idle-client.md). An idle client whose last subscription had failed got no frame during a rotation, and its resume was reset, in two runs of two.

## Cause

One field said both which keys had made the client's seal, and that this seal was still current. The failure cleared it and owed no frame, so the stream seemed to have no seal to renew. The renewal of a quiet token's date went by it too.

## Fix

The keys of the client's seal have a field of their own, which both renewals read.

## Test

`an_idle_client_whose_last_subscription_has_failed_gets_a_token_of_the_new_secret` in `crates/gateway/tests/gateway/seals.rs`. It fails without the fix.
