# access-24: A slip in the config file printed the secret on that line

**Status:** fixed

## How it showed

For a secret without quotes, a key given twice or an unclosed list, the server printed the whole line.

## Cause

The TOML library's error quotes the line, and it was passed on.

## Fix

The config file is parsed by the same function as the secrets file, which reports only the line's number and the message.

## Test

`set_up::a_slip_in_the_config_file_is_reported_without_the_secret_on_its_line`.

## Cost

None.

## Review

An independent review tried nine faulty files. A long number without quotes was still printed (access-251). A secret that is written as the value of a flag such as `threads` is printed like any wrong value of that flag.
