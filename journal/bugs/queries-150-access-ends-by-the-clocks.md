# queries-150: If clocks disagree, an old token shows a former member what was said just after its expulsion

**Status:** open

## How it showed

It follows from the fix of [promises-2](promises-2-readmitted-member-reads-between.md). If the logical timestamps of the player's shard are ahead of those of the guild's shard, a token from before the expulsion brings the guild's changes for that much longer, up to the retention.

## Cause

Two shards that exchange no message have no order but their clocks. A resume must bring what was said before the expulsion (S8), and nothing that was said after it (R7).

## Fix

There is none yet. Our first rule withheld everything of a guild that the player had left, which needs no clock, but skipped events with no reset and with no fault at all. We judged that to be worse.
The leak could be bounded by the network's delay instead, if nodes sent the ages of a picture's past by their monotonic clocks, and gateways ended frames by those as well.

## Test

None yet.

## Cost

None.
