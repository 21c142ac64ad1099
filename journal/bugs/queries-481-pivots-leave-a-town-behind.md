# queries-481: The pivots of a nearest K left the players of a town behind for good

**Status:** fixed

## How it showed

With the fix of queries-261, `world.toml --gateways 9` broke L1 in all three runs, where `501c02f` broke nothing. Players of the town, who watch the nearest 100 rows, fell further and further behind.

## Cause

A frame ended at each row that crossed the bound, unless the area had over 320 changes a second. Just below that rate, as at a town's edge, a client needed more frames each second than a busy gateway gave it turns. A result with a limit had no such exception at all.

## Fix

A frame runs on for up to 1 s in any selection that has over 8 changes in a second. So these pivots never need more frames than a busy gateway can make. That widens what is left of queries-261.

## Test

`a_nearest_k_that_loses_a_row_fifty_times_a_second_needs_few_frames` in `crates/gateway/tests/gateway/frame_ends.rs`.

## Cost

None in speed. A resume may skip the passing changes of a row that comes within a limit or a nearest K at lower rates than before, though never where `501c02f` sent them.
