# calls-7: A message to a row in a stopped zone circled between two healthy zones at full speed

**Status:** fixed

## How it showed

A row went from its home to a second zone and on to a third, which stopped before the home had heard of that. A minute later, one message to the row made 2,000 transactions a second in the two healthy zones (L3).

## Cause

The second zone had forgotten where the row went, so it sent the message to the home, which sent it back.

## Fix

A zone parks a message that comes from its row's home and would go straight back, until its next review of parked messages. So the message makes at most two rounds a second until the home knows better.

## Test

`a_message_to_a_row_in_a_stopped_zone_does_not_circle_between_healthy_zones`.

## Cost

A message that takes such a detour arrives up to half a second later.

## Review

An independent review sent ordered messages and a request the same way, with failovers while they were parked. Each took effect once and in order, and the test now has them.
A row that is given to such an owner still circles ([calls-280](calls-280-given-row-circles-between-zones.md)).
The shard's property tests now wait a second before they judge. They demand all that they did before, and L1 sets no time.
