# backup-28: A genuine token of release 0.1 is reset as `bad_token` after the upgrade

**Status:** fixed

## How it showed

The token was two seconds old, and the secret was the same. The reset is explicit, so nothing is wrong with the results, but every client takes a snapshot at once. A restart within one release resumes.
Broken: S4 and S6. Neither the changelog nor the upgrade procedure makes an exception.

## Cause

Release 0.2 began to encrypt seals, with keys that are derived from the secret. A seal of 0.1 is in the clear, has another layout, and is signed with the secret itself.

## Fix

A gateway also opens a seal of that form. It makes none.

## Test

`a_token_of_release_0_1_is_good` in `crates/gateway/tests/gateway/seals.rs`.

## Cost

None.
