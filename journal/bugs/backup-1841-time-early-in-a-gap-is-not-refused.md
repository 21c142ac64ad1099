# backup-1841: `--at` took a time in the first 10 s of a gap

**Status:** fixed

## How it showed

An independent tester stopped the agent for 16 s, and `zonedb backup verify` listed that gap. `zonedb restore --at` with a time 9 s into it restored the moment before the gap, with no warning. That moment lacked a row that had been loaded over 8 s before the time that was asked for.

## Cause

The restore asked whether the time was more than 10 s after the moment before it, and not whether the next moment was.

## Fix

A time between two moments is refused if those are far enough apart to be a gap. The restore already read the next moment.

## Test

`every_time_in_a_gap_is_refused_and_its_ends_are_not`, in `crates/backup/tests/moments`.

## Cost

Such a restore must be run again with the moment that the error names.

## Review

An independent tester ran the script that first showed this bug against the fix, on real processes, and the fix held. In 2,500 exports with objects that were unreadable, always or now and then, none chose a wrong moment.
