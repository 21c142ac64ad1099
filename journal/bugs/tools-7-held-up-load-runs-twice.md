# tools-7: A load from standard input that was held up made its rows twice

**Status:** fixed

## How it showed

An independent tester of the operator's tools (a model) paused `zonedb load -` after its row had been made, while 1,030 other such loads ran. The command reported one row, and there were two.

## Cause

A shard remembers 1,024 jobs without names, and took a part that it did not remember for a new one.

## Fix

Each such part names a position that the shard had reached before the part was first sent. If the shard has forgotten any record that may be later, it answers that it cannot tell, and the command fails. Uploads follow the same rule.

## Test

`loads::a_load_that_has_been_forgotten_does_not_run_again` in `crates/shard`.

## Cost

A load without a name takes one more empty transaction in each of its zones. The fix needs cluster version 2.
