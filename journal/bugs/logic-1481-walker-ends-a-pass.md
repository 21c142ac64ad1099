# logic-1481: In an upgraded world, a player who walks in makes a zone drop the rest of a pass at its next failover

**Status:** fixed

## How it showed

An independent tester found it on real processes, while attacking an attempt to fix [logic-1201](logic-1201-tick-changed-tables-before-the-upgrade.md). No release had it.
A daily `everyRow` over 3,000 houses took over a minute. A player walked in from a zone whose pass had ended, and the nodes restarted. Up to 1,837 houses missed that day's run.

## Cause

That attempt gave every departing row the periods of every tick that release 0.2 had run, with an interval of 1 ms in place of the unknown one. The next zone took such a period for its own 10 s after it had begun, and a new writer then saw it as done.

## Fix

The attempt was undone, and logic-1201 was later fixed in another way. Before that, rows were made to carry each tick's periods with the interval that the game declares.
That caused [logic-1582](logic-1582-periods-of-deleted-rows-fill-memory.md), and another tester found that this bug remained if the player walked while the tick was briefly unpublished (logic-1583). It was undone too.

## Test

`a_row_that_walks_in_after_an_upgrade_does_not_end_the_pass_of_another_tables_tick`, in `crates/shard/tests/shard/ticks.rs`, fails with the attempt.

## Cost

See logic-1201.
