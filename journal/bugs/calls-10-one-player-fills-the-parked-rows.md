# calls-10: One player can use up a zone's places for parked messages

**Status:** fixed

## How it showed

While a home was stopped, one player sent messages to 4,096 of its keys that had no row. Another player's gift to a row in a healthy zone then waited for that home (L3).

## Cause

`park` had room for 4,096 rows, and a key that has no row keeps its place until its home is back.

## Fix

Beyond the usual room, a caller and handler may still park a 64th of what is left of 16 MiB. The rows of those who have parked little are searched for in a queue of their own.

## Test

`messages_to_thousands_of_absent_keys_keep_no_other_caller_s_from_going_round_a_stopped_home` (shard).

## Cost

A zone may park 16 MiB instead of 4 MiB, and a node may search for twice as many rows at a time.
