# record-2: An expelled member reads on after its gateway is paused

**Status:** fixed

## How it showed

An independent tester that checked a record against every promise (a model) paused a gateway for 5 to 7 s. In 6 of 16 pauses, a player got its old guild's lines from up to 5 s after its expulsion, and none of its new guild's.

## Cause

Nothing fails while a process is stopped. On waking, whichever feed caught up first made a frame.

## Fix

Every frame is an [exact cut](../exact-cuts.md) at one time, up to which all its zones have been heard.

## Test

`a_member_hears_each_guild_for_just_its_time_there_whichever_feed_is_late` in `crates/gateway/tests/gateway/cuts.rs`. The tester's script held through 20 pauses.

## Cost

Those of [exact cuts](../exact-cuts.md#costs).
