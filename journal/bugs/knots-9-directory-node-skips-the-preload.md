# knots-9: Every node gave up its writers at a publish of a slow game

**Status:** fixed

## How it showed

An independent tester of the fixes (a model) ran the directory on nodes with `--hosts directory`. At each publish of a slow game, every other node logged that it was giving up its writers and feeds.

## Cause

A node that has no game loaded one on its own thread, so that it would not be given zones first. A node that holds only the directory never has one. Its try of a new game therefore seemed instant, and it did not ask the others to load that game beforehand.

## Fix

Only a node that needs a game waits for it. The others try a game out in the background, as nodes with a game do.

## Test

`a_node_that_holds_only_the_directory_has_the_others_load_a_slow_game_beforehand`, in `crates/node/tests/node/publishing.rs`.

## Cost

None.
