# k-load-twice: The same rows are created again if they are loaded under another name

**Status:** partly fixed
**Class:** wrong answer

## How it showed

A reviewer of the documents and the code (a model) listed it. Rows without keys are made a second time from standard input or a renamed file, and reloaded lines fire timers that have fired. A resumed CSV load also [takes a new default](shift-5-empty-cells-take-a-new-default.md).

## Cause

A job is known by its file's name.

## Fix

A named job that has rows without keys leaves two more records: a hash of those rows in any order, and one of its file, which outlasts a publish. A move carries both along. A load that matches either is refused, unless it is that job or the operator gives `--job`, which was the documented way to load rows again.

A line from the world's own past is refused if it has an overdue timer that does not repeat, unless the operator gives `--fire-overdue`. A world does not remember which timers have fired, so it cannot decide.

## What is left

A load from standard input without `--job` is neither checked nor recorded. Release 0.5 documents it as the way to load the same rows often, and a record for each would grow for ever. A first version checked it against the named jobs, and broke the test of that use. No rule can do better, since the load that is meant to repeat its rows and the one that is run twice by mistake are the same command with the same input. A file with only some of an earlier job's rows is a new load, as is one whose job ran under release 0.5.

## Test

`rows_without_keys_are_made_again_only_under_a_name_that_the_operator_gives` and `a_line_of_the_worlds_own_past_does_not_fire_its_timer_again_unasked`, in `crates/zonedb/tests/cluster/backup/reloading.rs`. Both were seen to fail without the fix.
[`k/load_twice.py`](../../testing/known-bugs/k/load_twice.py) shows what is left, and is expected to fail.

## Cost

One SHA-256 for each row without a key, and two records of 16 bytes for such a job. Five tests that loaded the same rows from two files now give `--job`.
