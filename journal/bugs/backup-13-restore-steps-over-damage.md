# backup-13: `--before-publish` and `--at` stepped over missing segments

**Status:** fixed

## How it showed

With the segments around a publish missing, the restore succeeded without a row from 14 s before the publish.

## Cause

The search passes over segments that it cannot read, and nothing checked that the point which it found was the last one.

## Fix

The segments up to the next point must be readable, unless `--at` names the point exactly. The refusal names the object and the last moment before it. `--before-publish` also warns if a gap follows its moment.

## Test

`a_restore_does_not_step_over_missing_segments` and `a_restore_to_before_a_publish_that_was_made_in_a_gap_says_so`, in `crates/backup/tests/moments`

## Cost

None.

## Review

An independent review deleted, halved and emptied each of 18 segments in turn, and exported with `--at` and `--before-publish`. Each of the 108 exports was refused or gave the same moment and number of rows as the sound backup.
