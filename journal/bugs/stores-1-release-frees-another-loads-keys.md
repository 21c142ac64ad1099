# stores-1: Releasing one file's keys gives away the characters of another file's load

**Status:** fixed

## How it showed

An independent tester of the fixes (a model) loaded the players with `--accounts keep`, and gave up the diaries with `--accounts release`, as the manual advised. Another issuer's user then spent a player's gold.

## Cause

All the loads of an export share their reservations, but the fix of keys-5 offered to release those of one file.

## Fix

`release` takes only `claims.ndjson` or a list of subjects, and so says of whole accounts that they are not this world's. With a file of rows it is refused.

## Test

`a_load_keeps_this_worlds_users_out_only_if_it_is_told_to_and_can_undo_that` in `crates/zonedb/tests/cluster/identities.rs`.

## Cost

To free only some keys, the operator lists their subjects.
