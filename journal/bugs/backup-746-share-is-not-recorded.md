# backup-746: A `zonedb share` that takes effect while a node is cut off is never listed

**Status:** fixed

## How it showed

An independent tester of the operator's tools found it on real processes. The change was committed and in use, but the command failed after 30 s and recorded nothing. Run again, it found nothing to change.

## Cause

`Operator::share` waits for every node's copy before the command records itself.

## Fix

The command records itself between the commit and that wait.

## Test

`a_change_is_listed_among_the_commands_while_a_node_still_lacks_it` in `crates/zonedb/tests/cluster/shared_tables.rs` fails without the fix. The script that first showed it on real processes now holds.

## Cost

None.

## Review

An independent tester ran the script that first showed this bug against the fix, on real processes, and the fix held.
