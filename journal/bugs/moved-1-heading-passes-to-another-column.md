# moved-1, x-headings: A resumed CSV load put a heading's values in another column

**Status:** fixed

## How it showed

An independent tester of the operator's tools (a model) suspected it by reading, and an independent tester of loads (a model) showed it on real processes. A load with the heading `max_hp` was interrupted. A publish renamed that column to `base` and added `maxHp`. The load then put its other 178,000 values in `maxHp`. Adding `max_hp` beside `maxHp` did the same.

## Cause

A heading is matched without regard to case, spaces and underscores, so the game decides which column it means. A job was known by its file, flags and table, but not by that decision.

## Fix

The file's hash also covers the id of each heading's column. A renamed column keeps its id, and a retyped one counts by the id that it had first.

## Test

`backup::files::a_sheet_whose_heading_has_passed_to_another_column_counts_as_other_rows`.

## Cost

Such a job is refused as one with other rows, even if it had finished. The operator loads the missing rows under another name.
