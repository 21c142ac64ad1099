# backup-742: `--before-publish` gave the last moment but one

**Status:** fixed

## How it showed

An independent tester of the operator's tools found it on real processes. With `--interval 5s`, it restored a moment 7 s before the publish, although the backup had one 2 s before it with the same game.

## Cause

A moment also names the game of the next moment, in case its cut has used that. The search passed over every moment that named the new game.

## Fix

A restore first rebuilds that moment, and takes it if no shard in its cut has used the new game. This works for existing backups too.

## Test

`the_moment_before_a_publish_is_the_last_one_with_the_earlier_game`, in `crates/backup/tests/moments`.

## Cost

If the cut has used the new game, the world is rebuilt twice.

## Review

An independent tester ran the script that first showed this bug against the fix, on real processes, and the fix held. It also held through 24 quick publishes under load.
