# tools-4: The export of a game with a start hook cannot be loaded into a new world

**Status:** fixed

## How it showed

An independent tester of the operator's tools (a model) exported a world whose start hook makes chests. A new world with the same game refused the file, for keys that it had generated too.

## Cause

A load needs a published game, and the publish ran the hook. Ticks make rows in the same way.

## Fix

`zonedb publish --for-load` publishes a world's first game with empty start hooks and ticks. The refusal and the manual name it.
Letting the load pass after a plain publish was rejected: the world would have the hook's rows beside the export's, and those that players had removed would be back. The tester's script publishes without the flag, so its load is still refused.

## Test

`backup::files::a_world_with_a_past_and_a_start_hook_moves_unchanged_to_a_larger_grid`.

## Cost

A move takes two publishes. New zones need a start hook under a new name.
