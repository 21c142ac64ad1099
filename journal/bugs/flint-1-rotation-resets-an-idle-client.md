# flint-1: A rotation of the signing secret reset an idle client

**Status:** fixed
**Class:** other broken promise

## How it showed

An independent tester of live queries (a model) rotated the secret while a connected client's zones had no changes, and then had its edge move it. It was reset in four runs of four, against OP12. Release 0.5 held.

## Cause

A token is sealed anew only in a frame. Since [closings give no frames](../needless-closings.md), an idle client kept the old secret's token for good.

## Fix

A stream's upkeep owes its client a frame if its last seal was made with other keys. So a rotation costs each idle client one empty frame, within two seconds.

## Test

`an_idle_client_gets_a_token_of_the_new_secret_before_the_old_one_is_dropped` in `crates/gateway/tests/gateway/seals.rs`. It fails without the fix, and the tester's script now holds.
