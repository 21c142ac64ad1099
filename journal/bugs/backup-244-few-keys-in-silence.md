# backup-244: A restore was given few keys without a warning

**Status:** fixed

## How it showed

It was found by attacking the fix of backup-10. The sixtieth restore from a backup had 75 million keys for each shard and the thousandth would have 274,000, after which it mints those of the next. The earlier rule gave each 4 billion, or refused.

## Cause

A restore warned only if the range of the old world was used up.

## Fix

It also warns, with the number, if a shard gets fewer than the 268 million keys that every restore skips.

## Test

`a_restore_warns_exactly_if_it_is_given_few_keys`. `no_two_worlds_in_a_family_of_restores_mint_the_same_keys` now requires 2^28 keys of each world that has not warned.

## Cost

None.

## Review

An independent review found that the changed test allowed the warning for any world. It now requires none in the first three generations, and exactly five in the fourth.
