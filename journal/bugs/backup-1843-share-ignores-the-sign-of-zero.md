# backup-1843: `zonedb share` took -0.0 for 0.0, and kept the old value

**Status:** fixed

## How it showed

It was suspected from the code, and confirmed on a running cluster. After a file with `0.0` had been shared, one with `-0.0` was said to match already, and an export still had `0.0`. A game can tell them apart, for example with `Math.atan2`.

An independent tester also saw a world's own export rewrite 20 of its 37 shared rows. The old comparison told an absent field of a struct from an explicit null, so no value changed. With the fix, such a file is said to match.

## Cause

The command compared values as numbers to find the rows that had changed. Two other places did the same when they compared a value with its column's default: a game's update of a column that the row does not store yet, and the loading of a row that fits only without its defaults.

## Fix

All three use `Field::reads_same`, which compares the bits of a float, as the check of whether a transaction has changed a row already did.

## Test

`a_change_of_the_sign_of_zero_is_an_edit` in `crates/model`, `an_update_to_negative_zero_changes_a_column_that_was_left_at_its_default_of_zero` in `crates/shard`, and `a_row_that_fits_only_without_its_defaults_keeps_a_negative_zero` in `crates/protocol`.

## Cost

None.

## Review

An independent tester tried the fix, and -0.0 survived the round trip.
