# record-1: An expelled member reads on for as long as one link is slow

**Status:** fixed

## How it showed

An independent tester that checked a record against every promise (a model) narrowed one link from a node to a gateway to 40 kB/s. An expelled player got all 48 lines that its old guild said in the next 10 s, and none of its new guild's. It was told of no stall. The documents admitted such a window of one second, which was known as x-r7-window.

## Cause

A frame took each mirror's head. The stream stopped only if a feed had been failing for a second, and every batch ended that, however late it was.

## Fix

Every frame is an [exact cut](../exact-cuts.md) at one time, up to which all its zones have been heard. A zone that lacks a wanted stamp for a second is late. Its streams then say `Stalled`, and its feed goes to another replica. R7 has lost its window.

## Test

`a_member_hears_each_guild_for_just_its_time_there_whichever_feed_is_late` in `crates/gateway/tests/gateway/cuts.rs`, and `a_feed_that_is_a_second_late_goes_to_another_replica_and_stays_there` in `crates/gateway/src/feeds/tests.rs`. In the tester's script the player now gets just its new guild's lines, and is told of the stall.

## Cost

Those of [exact cuts](../exact-cuts.md#costs).
