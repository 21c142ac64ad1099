# queries-264: A forged floor shows a former member what its guild said later

**Status:** fixed

## How it showed

It came with the fix of [promises-2](promises-2-readmitted-member-reads-between.md), and needs no fault. A former member resumed with an old token, and claimed a floor at the head of its guild's zone.
A row that it followed had moved to that zone meanwhile. If the zone's wider mirror came between two turns of a survey, the client got what was said after its expulsion. It could try as often as it liked. This broke R7.

## Cause

A zone of the frontier that needed a wider mirror was treated as joining, and so was raised to its floor. But only the floors of zones outside the frontier take the other shards along.

## Fix

In a frame that is cut short, a floor does not apply to a shard that is in the frontier already.

## Test

`the_floor_of_a_zone_in_the_frontier_shows_a_former_member_nothing_that_was_said_later` in `crates/gateway/tests/gateway/resuming.rs`.

## Cost

None.

## Review

An independent review read the fix, and ran 860 new seeds of the simulator and 8 of the fuzzer. It found nothing.
