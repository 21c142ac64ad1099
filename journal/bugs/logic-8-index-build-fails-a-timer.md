# logic-8: After a failover, the first search in a large zone is rejected, and its timer is lost

**Status:** fixed

## How it showed

In a zone of 600,000 rows, a timer that made one `ctx.find` failed as taking too long once the writer had been killed.

## Cause

A new writer builds each index inside the first run that needs it, on that run's clock.

## Fix

A run that used up its time while an index was built for it is made again at once. Building every index beforehand would have cost each failover that time, also for indexes that no run uses.

## Test

In `crates/shard/tests/shard/completing.rs`: `a_run_is_made_again_if_it_used_up_its_time_while_an_index_was_built_for_it`.

## Cost

None.

## Review

An independent review reran the case that first showed the bug on real processes, and it held. It tried no new variant.
