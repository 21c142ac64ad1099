# record-7: A new member gets events from before it joined

**Status:** fixed

## How it showed

An independent tester that checked a record against every promise (a model) slowed the feed of the guilds' zone. A player got 15 lines that were said 4 s before it joined, and never got 15 from while it was in its first guild.

## Cause

The column's change was taken while the guilds' zone was seconds behind, so that zone's earlier events were judged by the later binding.

## Fix

Every frame is an [exact cut](../exact-cuts.md) at one time, up to which all its zones have been heard.

## Test

`a_member_hears_each_guild_for_just_its_time_there_whichever_feed_is_late` in `crates/gateway/tests/gateway/cuts.rs`. The tester's script holds.

## Cost

Those of [exact cuts](../exact-cuts.md#costs).
