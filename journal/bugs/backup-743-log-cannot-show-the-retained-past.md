# backup-743: `zonedb log` could not show the retained past

**Status:** fixed

## How it showed

An independent tester of the operator's tools found it on real processes. Once a shard's log had been trimmed, the command failed and advised a picture, which has no past. The runbooks for an abusive player and a leaked secret rely on it.

## Cause

It began at position 0, and nothing said where a log begins.

## Fix

Each replica reports how far it has trimmed, and without `--after` the command begins there and says so. If the log is trimmed further before its first line, it asks again.

## Test

`a_log_that_has_been_trimmed_is_printed_from_the_oldest_transaction_that_is_kept`, in `crates/zonedb/tests/cluster/operating.rs`.

With the fix taken out, the test failed with "shard 0 no longer keeps what follows position 0".

## Cost

A node's answer to an operator has one more position for each replica. Putting it in every report made idle groups send more than their bound. A script that must have a whole log or fail now needs `--after 0`.

## Review

An independent tester ran the script that first showed this bug against the fix, on real processes, and the fix held.
