# promises-3: A resume with a JWT that has lost a role resets the client's other queries

**Status:** fixed

## How it showed

The guarded query rightly failed, but the others got the reset `bad_token` and lost their events.

## Cause

The seal was checked after the refused subscription had been taken out of the token.

## Fix

The seal is opened for all the token's queries, and the refused one is dropped before any frame is made.

## Test

In `crates/gateway/tests/gateway/resuming.rs`: `a_query_that_has_lost_its_role_fails_and_the_others_resume`.

## Cost

None.

## Review

An independent review read the fix, and ran 860 new seeds of the simulator and 8 of the fuzzer. It found nothing.
