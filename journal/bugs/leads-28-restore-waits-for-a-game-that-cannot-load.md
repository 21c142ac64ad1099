# leads-28: `restore` waits in silence for a game that cannot load

**Status:** fixed

## How it showed

An independent tester who followed up other testers' leads (a model) restored a world of release 0.1 whose game uses `new Function`. The command said nothing for 50 s.

## Cause

It waited for a ready cluster, and named the obstacle only when it gave up.

## Fix

The command loads the game first. If that fails, it restores the world, waits only for the directory, and warns that a corrected game must be published. Any other obstacle that lasts 10 s is printed.

## Test

`backup::mishaps::a_restore_says_that_the_game_cannot_be_loaded_and_ends`.

## Cost

A restore loads the game once more.
