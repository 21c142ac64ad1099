# backup-32: A moment could be restored with a game that was published after it

**Status:** fixed

## How it showed

It was found by reading. In the test, a moment at version 2 was restored with version 3.

## Cause

The agent put the next game that it had in the place of one that it had missed.

## Fix

A survey becomes a point only if its own game is stored, and no game can lie between its two.

## Test

`no_moment_has_a_game_that_was_published_after_it`, in `crates/backup/tests/moments`

## Cost

Two publishes within one interval cost the moment before them.

## Review

An independent review published six pairs of games in quick succession while nodes were killed, and exported 16 moments. None had a table of a game that was published after the time asked for.
