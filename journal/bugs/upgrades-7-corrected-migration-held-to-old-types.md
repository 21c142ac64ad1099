# upgrades-7: A failed migration could not be corrected by widening its column

**Status:** fixed

## How it showed

An independent tester of upgrades (a model) retyped a column to `t.u8()`, and one row had 300. After a publish with `t.u16()`, that row still failed by the limit of 255.

## Cause

A migration's results were checked against the types of its first publish, for good.

## Fix

Each publish gives a column's present type to the stored migrations that set it, and to the later ones that read it, back to the revision that last reset its id.

## Test

`migrations::a_migration_whose_result_does_not_fit_is_corrected_by_widening_the_column`.

## Cost

None. A migration still cannot return a column that was added after it.
