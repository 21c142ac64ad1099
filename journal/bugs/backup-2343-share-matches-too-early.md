# backup-2343: `zonedb share` said that the tables matched, and an interrupted change then overwrote them

**Status:** fixed

## How it showed

An independent tester interrupted `zonedb share bad.json` and ran `zonedb share good.json` to undo it. That said "match good.json already" and exited with 0. The bad rows then took effect, in four runs of four. A large file needed no fault.

## Cause

The command compares the file with a node's copy, which has only completed versions. If it found no difference it never asked the shard, so nothing checked for a change that was under way.

## Fix

A change without edits is sent as one empty part. The shard treats it like any other: it waits for a change that is being applied, and is rejected if its tables have changed, whereupon the command compares again. Otherwise it commits and makes no version.

## Test

`sharing_the_present_rows_undoes_a_change_that_was_interrupted` in `crates/zonedb/tests/cluster/shared_tables.rs` failed in three runs of three before the fix.

## Cost

One commit for a command that changes nothing.

## Review

An independent tester ran the script that first showed this bug against the fix, also with a large file, and the fix held. It interrupted 66 publishes and shares at random, and got no wrong answer.
`zonedb dev`, six concurrent commands and a restored world behaved as they should. It judged the changed tests to be at least as strict as before.

By reading alone, it noted that a share without edits does not cancel another command's upload whose last part is still on its way.
