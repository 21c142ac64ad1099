# logics-1: A later publish changes what an unfinished migration reads

**Status:** fixed

## How it showed

An independent tester of the newest fixes (a model) found it on real processes, in the first fix of upgrades-7.
A publish gave an enum its first field while a migration had rows left. `old.role` turned from `"mage"` into `{ kind: "mage" }`, and about 39,000 of 40,000 rows lost a value.

## Cause

`widen_in_migrations` gave each column's present type to earlier migrations, also where the game sees that type's values in another form.

## Fix

A migration gets the new type only if every value of the old one looks the same under it, as with a wider integer or one more variant.

## Test

`a_migration_keeps_a_type_whose_values_would_look_different_after_a_later_publish` in `crates/script/tests/logic/evolution.rs`.

## Cost

A failed migration cannot be mended by a publish that both widens a struct's field and adds another.
