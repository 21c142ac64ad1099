# vault-5: A retyped struct stopped the guide's loader for good

**Status:** fixed

**Class:** hang or crash

## How it showed

An independent tester of backups (a model) found it on real processes. A struct had a field `kind` that was an object, and a migration retyped the column to a number. Every later run of the loader failed with an exception.

## Cause

The loader completed a column's earlier values by its newest type. That also rewrote history: an old string became a variant, and an old struct gained the new type's fields.

## Fix

A game's description has each table's `revision`, and the revision at which each column was last retyped. The loader completes only values of the present type. It notes the revision beside any other, so that later translations leave it alone too.

## Cost

Such changes have a member `$revision` in the warehouse. A publish with a migration now always changes its table's description, so the loader rewrites the warehouse once for it.

## Test

`the_loader_leaves_a_retyped_columns_earlier_values_as_they_were` has all three kinds of value through two publishes, and was seen to fail without the fix. The finder's script now holds.
