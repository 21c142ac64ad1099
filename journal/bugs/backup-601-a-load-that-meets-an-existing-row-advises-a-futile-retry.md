# backup-601: A load that meets an existing row advises a retry that cannot succeed

**Status:** fixed

## How it showed

In step 3 of the runbook for a bad publish, an exported table was loaded in order to put 10 deleted rows back among 10 that remained. The load failed, as it should, and created none of them.
Its error said "Run this again with the same file, to load just the rest". Each further run failed in the same way. Nothing is lost, and a new file with only the missing rows loads.

## Cause

`crates/zonedb/src/operate/load.rs` added that advice to every error, also to a shard's rejection of a row, which a retry does not change.

## Fix

A shard's rejection is an error of its own, after which the command says to put the missing rows in a new file.

## Test

`an_unfinished_load_is_not_forgotten_for_an_edit_or_for_a_load_into_another_world`, in `crates/zonedb/tests/cluster/loading.rs`.

## Cost

None.

## Review

An independent tester ran the script that first showed this bug against the fix, on real processes, and the fix held.
