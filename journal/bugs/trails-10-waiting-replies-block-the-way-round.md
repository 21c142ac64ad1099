# trails-10: Replies that wait for a fix keep other players' messages from going round a stopped home

**Status:** open
**Class:** hang or crash

## How it showed

An independent tester of the newest code (a model) found it on real processes. With 20 MB of replies waiting in a zone, none of 11 messages of another player went round a stopped home within 15 s, against L3.

## Cause

By reading: `bytes_in_shared_room` counts waiting replies, so `has_room_to_park` has none left for a caller who has taken none.

## A fix to try

Leave steps that sleep out of the room for detours.

## Test

[`trails/10_waiting_replies_block_the_way_round_a_home.py`](../../testing/known-bugs/trails/10_waiting_replies_block_the_way_round_a_home.py) is expected to fail.
