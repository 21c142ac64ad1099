# tenon-3: A flag that needs another does not find it in the config file

**Status:** partly fixed

**Class:** broken promise

Found by an independent tester of calls and timers (a model). The gateway's flag was never released with this bug.

## How it showed

A gateway with `guest-url` in its config file did not start if `--guest-url-is-complete` was a flag or in the environment. It said that `--guest-url` was missing.

## Cause

A config file's keys become their flags' defaults, and the parser does not count a default as a flag that another requires.

## Fix

The gateway checks this pair itself, after parsing. The other pairs still have the bug, such as `restore --at` with `from` in the file, which is refused with the name of the missing flag. The parser does not tell which flags an argument requires, so a general fix would have to act on its error. That was not tried.

## Test

`a_list_of_urls_that_is_said_to_be_complete_may_come_from_the_config_file` in `crates/server/src/gateway/sign_in/mod.rs`. It was not run without the fix. The finder's script fails without the fix, and holds with it. `a_flag_finds_the_one_that_it_requires_in_the_file` in `crates/zonedb/src/config.rs` is expected to fail.

## Cost

None.
