# x-empty-frame-for-a-hidden-step: A view got an empty frame for each step of a row whose column it read

**Status:** fixed

## How it showed

The oracle's lockstep found empty frames that single streams sent and [groups](../groups-for-any-query.md) did not. They cost frames, and told a client when a row had moved that it might not see.

## Cause

A walk with a moving centre stops at each step of any row whose columns it reads, since that row may become its centre. It counted each such stop as news.

## Fix

A stop counts only if it changes the binding, the filters' values or the shards.

## Test

`others::groups_with_other_rows_and_lists_make_the_frames_and_the_seals_that_single_streams_do` in the oracle. Three of its six seeds failed without the fix.
