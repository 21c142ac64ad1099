# checks-6: The check of L3 blamed streams that did touch a stopped shard

**Status:** fixed

## How it showed

Five simulated runs failed although the system was right. A column named a row in a stopped zone for a while, or a followed row left for such a zone and the next frame was a reset.

## Cause

The check took a stream to touch only the shards of the frontiers before and after its wait.

## Fix

It works out from the logs where the queries pointed after each transaction of the wait: which zones their areas overlapped, and which shards their rows were in or bound for. A home counts only while its key has no row. The gateway's own word is not used.

## Test

`l3_excuses_a_stream_whose_column_named_a_row_in_a_stopped_zone_for_a_while` and `l3_excuses_a_stream_whose_row_left_for_a_stopped_zone_though_the_next_frame_is_a_reset`. Both also check that another zone's stop is no excuse.

## Cost

None.

## Review

An independent review found the check as strict as L3: it excuses only shards that the logs show a query to have rested on during the wait.
