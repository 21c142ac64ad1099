# backup-601: A load that meets an existing row advises a retry that cannot succeed

**Status:** open

## How it showed

In step 3 of the runbook for a bad publish, an exported table was loaded in order to put 10 deleted rows back among 10 that remained. The load failed, as it should, and created none of them.
Its error said "Run this again with the same file, to load just the rest". Each further run failed in the same way. Nothing is lost, and a new file with only the missing rows loads.

## Cause

`crates/zonedb/src/operate/load.rs` adds that advice to every error, also to a shard's rejection of a row, which a retry does not change.

## Fix

None has been tried. After a rejection, the error should say to load a file without the rows that exist. The runbook now says to use such a file.

## Test

`known-bugs/extra/load_advises_a_futile_retry.py`, which is expected to fail.

## Cost

None.
