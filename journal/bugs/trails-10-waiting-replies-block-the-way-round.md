# trails-10: Replies that wait for a fix keep other players' messages from going round a stopped home

**Status:** fixed
**Class:** hang or crash

## How it showed

An independent tester of the newest code (a model) found it on real processes. With 20 MB of replies waiting in a zone, none of 11 messages of another player went round a stopped home within 15 s, against L3.

## Cause

`bytes_in_shared_room` counts waiting replies, so `has_room_to_park` has none left for a caller who has taken none.

## Fix

Only a message that was parked on its way to another shard takes the room for detours. One that waits for its run takes none, whether it sleeps, rests or waits for a withheld row.

## Cost

A zone may hold up to 16 MiB of detours beside its waiting messages, where they used to share that room.

## Test

`messages_go_round_a_stopped_home_however_many_replies_wait_in_their_zone`, in `crates/shard/tests/shard/throwing.rs`. It fails without the fix. The finder's script holds.
