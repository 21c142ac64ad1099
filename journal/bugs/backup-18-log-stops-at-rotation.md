# backup-18: `zonedb log --follow` stopped in silence when the admin token was rotated

**Status:** fixed

## How it showed

40 s after the rotation it had printed neither a new transaction nor an error.

## Cause

Only servers and the backup agent read the secrets file again, and a tail took a refusal for a broken link.

## Fix

Every command that reaches the cluster follows the secrets file. A tail fails once every replica of one of its shards has refused its token.

## Test

`a_log_that_is_followed_takes_up_a_new_admin_token_or_ends_with_an_error`

## Cost

None.

## Review

An independent review reran the first case on real processes, and it held. It tried no variant.
