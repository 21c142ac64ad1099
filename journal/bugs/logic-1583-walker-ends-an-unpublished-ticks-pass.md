# logic-1583: A player who walks while a tick is unpublished still ends that tick's pass

**Status:** fixed

## How it showed

An independent tester found it on real processes, while attacking a first fix of [logic-1481](logic-1481-walker-ends-a-pass.md). No release had it. It is that bug, for a player who crossed the border while a publish had briefly taken the tick out.

## Cause

That fix went by the interval that the game declares for the tick, and it then declared none.

## Fix

The attempt at [logic-1201](logic-1201-tick-changed-tables-before-the-upgrade.md) that caused both was undone.

## Test

`a_row_that_walks_in_while_another_tables_tick_is_unpublished_does_not_end_its_pass`, in `crates/shard/tests/shard/ticks.rs`.
It failed with the first fix of logic-1481 rebuilt from its description, while the test of that bug passed.

## Cost

See logic-1201.
