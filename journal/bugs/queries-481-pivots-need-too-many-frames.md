# queries-481: The pivots of a nearest K or a limit can need more frames than a busy gateway makes

**Status:** fixed

## How it showed

It was found by reading, while looking for the cause of [edges-483](edges-483-world-falls-behind.md). On the gateway's core, a nearest K that loses a row 50 times a second took 100 frames for 2 s of changes.
A client gets one frame at a turn, and a busy gateway has about ten turns a second, so such a client falls further and further behind.

## Cause

The fix of queries-261 ends a frame at each row that crosses the bound, unless the area had over 320 changes a second. A result with a limit had no such exception at all.

## Fix

A frame runs on for up to 1 s in any selection that has over 8 changes in a second. That did not end edges-483.

The changes are counted for each selection, so several quiet ones together still need a frame for each change. Counting them together would have widened queries-261 further.
Since the fix of [edges-483](edges-483-world-falls-behind.md), a turn makes several such frames, and they are limited only by the share of the gateway that the client may have.

## Test

In `crates/gateway/tests/gateway/frame_ends.rs`: `a_nearest_k_that_loses_a_row_fifty_times_a_second_needs_few_frames`. `five_quiet_nearest_ks_together_need_few_turns` allows ten turns for each second of changes.
Without the fix it takes 120 turns for 5 s.
It had replaced `five_quiet_nearest_ks_together_need_few_frames`, which allows ten frames a second. An independent review found that looser, so the older test is back, and is expected to fail.

## Cost

It widens what is left of queries-261: a resume may skip the passing changes of a row that comes within a limit or a nearest K at lower rates than before.

## Review

An independent review found that the first test passed without the fix, and replaced it with one that does not. It also found the case of several quiet selections.

## How it ended

[The new definition of a frame](../frame-definition.md) replaced the code that is described above. A frame no longer ends where a result's last row changes, so any number of such changes share one. `five_quiet_nearest_ks_together_need_few_frames` now passes.
