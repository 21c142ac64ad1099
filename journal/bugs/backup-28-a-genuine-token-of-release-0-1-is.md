# backup-28: A genuine token of release 0.1 is reset as `bad_token` after the upgrade

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

The token was two seconds old, and the secret was the same. The reset is explicit, so nothing is wrong with the results, but every client takes a snapshot at once. A restart within one release resumes.
Broken: S4 and S6. Neither the changelog nor the upgrade procedure makes an exception.
Cause: the new gateway does not accept a seal of 0.1. Which change to the seal is responsible was not traced.
Fix: accept the old seal, or document the reset.

## Fix

No fix has been tried yet.

## Test

[`backup/old_token_is_reset.py`](../../known-bugs/backup/old_token_is_reset.py), which is expected to fail.
