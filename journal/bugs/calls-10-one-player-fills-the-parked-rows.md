# calls-10: One player can use up a zone's places for parked messages

**Status:** open

## How it showed

While a home was stopped, one player sent messages to 4,096 of its keys that had no row. Another player's gift to a row in a healthy zone then waited for that home (L3). Nothing is lost.

## Cause

`park` has room for 4,096 rows, and a key that has no row is never found, so it keeps its place until its home is back.

## Fix

None has been tried. Share the places between callers, or move a message that has long been searched for to its home's queue.

## Test

`messages_to_thousands_of_absent_keys_keep_no_other_caller_s_from_going_round_a_stopped_home`, which is expected to fail.

## Cost

None.
