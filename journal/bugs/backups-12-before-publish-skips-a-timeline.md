# backups-12: `--before-publish` skipped a timeline

**Status:** fixed

## How it showed

An independent tester of backups (a model) published between the first two moments after a restart of all nodes. The restore gave the last moment before the restart, and lacked a row that the backup had.

## Cause

The last moment before a publish names the new game too, in case its cut has used it. The choice of a timeline did not allow for that, so it passed over one that had no other moment before the publish.

## Fix

`Location::restore` tries that moment first, and goes to an earlier timeline only if the cut has used the new game.

## Test

`timelines::the_moment_before_a_publish_may_be_the_first_of_its_timeline` in `crates/backup` publishes at each step around that moment.

## Cost

None.
