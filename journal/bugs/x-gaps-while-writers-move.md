# x-gaps-while-writers-move: The backup of a large world had gaps in calm play

**Status:** fixed
**Class:** other broken promise

## How it showed

A developer (a model) ran an agent beside 400,000 players in 2,000 zones. It reported four gaps of 3 to 5 s within 30 s, and the status kept naming shards of which no writer answered.

## Cause

A survey ended once every node had answered, and a moment needed two in which every shard had a writer. In such a world some writer is nearly always being moved. A moment in doubt is filled in only if that shard's last transaction ran 250 ms before it, which is not so in a busy zone.

## Fix

A survey asks the replicas of such a shard again every 100 ms, within its second, and keeps what it has confirmed of the others. Every answer was given after the survey began, so any of them may be combined.
It does so only for a shard that had a writer at the survey before, so a long outage slows one survey.

## Test

`writers_that_are_being_moved_cause_no_gap`, in `crates/backup/tests/moments/outages.rs`, was seen to fail without the fix. The large run has not been repeated, so it is not shown that moves were the only cause there.

## Cost

Up to nine more small requests to those replicas' nodes in a survey.
