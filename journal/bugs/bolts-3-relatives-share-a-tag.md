# bolts-3: Relatives that gave a name to different columns took each other's rows

**Status:** fixed

## How it showed

An independent tester of the fixes (a model) rotated the names of three columns one way in a staging world, and the other way in the live one. A chest from staging was loaded with its values in the wrong columns.

## Cause

A tag such as `gold#2` counts a name's meanings, and does not say which column has it.

## Fix

A name that passes to an older column gets a second tag, such as `gold@2:gems#2`, with that column's id and its earliest known name. It is one more record of the existing form, so stored schemas are read as before.

## Test

`backup::relatives::relatives_that_have_passed_a_name_to_different_columns_refuse_each_others_rows`.

## Cost

`--ignore-migrations` must name both tags. Relatives that reach the same names by different routes may need it too.
