# backup-2341: The first restores from two backups of one world minted the same keys

**Status:** partly fixed

## How it showed

An independent tester backed one world up to two locations, and restored once from each. The first insert of both worlds returned the same key, and neither restore had warned. That breaks B1.

## Cause

Restores are numbered by the objects in their own location, so both had the number 0, and both began at the start of the same range. See [backup-10](backup-10-keys-minted-twice.md).

## Fix

A restored world begins at a random place in the first quarter of its range. That also helps restores with `--copy`, and those from a copied backup.

**Still open:** the two worlds still share a range. If a shard of each mints a million keys after a first restore, the chance that they meet is about 1 in 17,000.
A copy of a backup is the same as the original in every byte, so only chance can make their restores differ. For backups that agents have written, the cluster could number the locations and divide its range among them. That has not been tried. It would need the directory at the start of every new backup, and would halve the range once more.

## Test

`restores_from_two_backups_of_one_world_begin_far_apart_and_within_their_range`, in `crates/backup/tests/moments`. `restores_from_two_backups_of_one_world_have_ranges_of_their_own` is expected to fail.

## Cost

A restored world gives up an eighth of its range on average, and at most a quarter. A line of first restores uses up its range after about eight instead of ten. A range of fewer than 268 million keys loses none, and its world has no random start.

## Review

It has had no independent review yet.
