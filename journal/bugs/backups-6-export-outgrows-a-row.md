# backups-6: An export cannot be loaded once a struct has gained a field

**Status:** fixed

## How it showed

An independent tester of backups (a model) added a field with a default to a struct, of which a row had 3,000. The export could not be loaded, because that row was too large.

## Cause

An export writes every default, and a load dropped only those of whole columns.

## Fix

A row that is too large gets its smallest encoding at every depth: no value that equals its default, and integers for whole floats. `share` reads rows with the same function.

## Test

`backup::files::a_world_with_a_past_and_a_start_hook_moves_unchanged_to_a_larger_grid` has a struct, a variant and a widened list.

## Cost

None.
