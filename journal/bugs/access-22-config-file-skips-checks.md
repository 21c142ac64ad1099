# access-22: A config file skipped the checks between flags

**Status:** fixed

## How it showed

An edge whose config file had `tls-cert` and no `tls-key` printed `wss://` and served without TLS. A gateway with `jwt-key-set` and no `jwt-audience` started.

## Cause

The file's keys become default values, to which clap does not apply `requires`. For the same reason, a pair of which one half was a flag and the other in the file was refused.

## Fix

The pairs are checked in the code, after parsing.

## Test

`set_up::a_config_file_is_held_to_the_flags_that_need_each_other`.

## Cost

None.

## Review

An independent review put half of each pair in a config file. An edge and a gateway refused to start. `zonedb export` does not notice `at` or `before-publish` in a file without `from`, but it then fails and exports nothing.
