# access-251: An error in a config file or a secrets file could still print a secret

**Status:** fixed

## How it showed

For `jwt-secret = 1234567890123456789012`, without quotes, the server printed the number.

## Cause

The fix of access-24 left out the line, but the TOML library's message for a value of the wrong type quotes that value.

## Fix

Such a message now says only what was expected.

## Test

`a_secret_that_is_taken_for_a_value_of_the_wrong_type_is_not_printed` in `zonedb`.

## Cost

None.

## Review

An independent review gave a config file and a secrets file eight kinds of malformed secret. No message printed one.
