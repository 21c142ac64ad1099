# backup-26: `backup verify` left out a gap when the interval had changed

**Status:** fixed

## How it showed

The agent was away for 14 s and came back with `--interval 8s`. `verify` listed no gap, and `--at` refused a time in it.

## Cause

Every point of a base was given the reach of the last one.

## Fix

Each point's own reach is used.

## Test

`a_gap_is_listed_although_the_interval_has_changed`, in `crates/backup/tests/moments`

## Cost

None.

## Review

An independent review reran the first case on real processes, and it held. It tried no variant.
