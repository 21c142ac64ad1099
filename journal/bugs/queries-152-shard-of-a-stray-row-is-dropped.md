# queries-152: A frontier drops the shard of a row that has yet to follow its owner

**Status:** fixed

## How it showed

A client watched the listings of a travelling player, and a guild's roster. A frame left a shard that still held a listing, which later entered the result a second time.

## Cause

A stream looked for its owners' rows at each frame only while one was apart from *every* row that it followed. A roster's member in the listing's shard hid that, and then left the roster.
Frames that end at an owner's departure made this much more likely.

## Fix

A row counts as apart unless it is with its own owner.

## Test

`guilds_and_a_travelling_market_show_the_right_rows_while_servers_are_killed` in `crates/zonedb/tests/cluster/aimed_queries.rs` showed it in three runs of eight. `a_frontier_keeps_the_zone_of_a_row_that_has_yet_to_follow_its_owner` in `crates/gateway/tests/gateway/resuming.rs` shows it directly.

## Cost

None.

## Review

An independent review wrote that second test, and saw it fail with the fix taken out.
