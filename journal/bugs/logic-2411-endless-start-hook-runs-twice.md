# logic-2411: A start hook that ran out of time did so twice in every zone

**Status:** fixed

## How it showed

The script of [logic-2](logic-2-slow-start-hook-stops-world.md) failed in four runs of four, on cores of its own. It publishes an endless start hook to 256 zones on three nodes.
For 42 s every call then took 1.3 to 4.3 s, and one or two of 14 were refused. An earlier failure of that script had been left unexplained, because the machine was overloaded.

## Cause

The fix of [logic-8](logic-8-index-build-fails-a-timer.md) repeats a run that used up its time while an index was built for it. The hook's first search builds an index, of no rows, so it ran for 500 ms in each zone and not 250 ms.

## Fix

A tick or a start hook is not repeated in a zone whose rows together are less than a large search, which is 1,024 small rows. Other runs are always repeated, since a timer or a reply has no second chance.

## Test

`a_start_hook_that_used_up_its_time_is_made_again_at_once_only_in_a_large_zone` in `crates/shard/tests/shard/completing.rs` failed before the fix. The script then held in three runs of three, with all 68 calls committed within 2 s.

## Cost

In such a small zone, the time to build an index counts against a tick's or a start hook's 250 ms. We estimate it at under 1 ms. In larger zones an endless hook still runs twice.

## Review

An independent tester found nothing on real processes. A hook that uses 50 indexes ran once in zones of 0, 1,000 and 30,000 rows, an endless hook and tick committed nothing, and the scripts of logic-2 and logic-8 held.
