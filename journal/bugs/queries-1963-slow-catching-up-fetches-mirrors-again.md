# queries-1963: A gateway that is short of processor time takes minutes to catch up with a large owner's moves

**Status:** partly fixed

## How it showed

An independent tester moved an owner of 90,000 rows 17 times in 45 s, under faults and on an overloaded machine. Streams with only an `ownedBy` query caught up in 30 s, and those that also had a `keys` query in about 250 s. Their gateway kept fetching pictures.
In a second run, with 12 moves, those took about 200 s and over 250 s, and one stream passed its retention of 300 s and was reset. No frame was wrong.

The `keys` query is not needed for it. Without faults, two clients resumed on a gateway each, after an owner of 60,000 rows had moved 24 times round six zones:

| The gateways | Without `keys` | With `keys` |
|---|---|---|
| Run freely | All 24 moves in 6.6 s of processor time, with 6 pictures | All 24 moves in 9.1 s of processor time, with 7 pictures |
| Are paused for eight ninths of the time | 7 moves in 169 s, with 8 pictures | 6 moves in 169 s, with 8 pictures |

## Cause

A stream keeps only the mirrors that its next frame needs. Any other is dropped after 15 s, although the stream will need it again if the owner came back to that zone. Once a stream is that slow, a move can cost a new picture, with all of the zone's past since then, which slows it further.
That may not be the whole cause: the paused gateways also opened their feeds again 24 and 35 times, which has not been traced.

## Fix

A stream whose last frame was cut short keeps the mirror of a zone that it has left, if that mirror shows a later change of a row that it follows (`stream/wants.rs`). So it holds only mirrors that it will read again.
Keeping every mirror that it has used was not built, since clients that stay behind could then make an overloaded gateway mirror every zone.

A stream whose socket is full keeps them too, until its client has read nothing for a whole retention. The feeds that were opened again have not been traced, and the table above has not been measured again.

## Test

`a_stream_that_catches_up_slowly_fetches_each_zone_that_its_row_passed_once` in `crates/gateway/tests/gateway/resuming.rs` was the test that was expected to fail. It shows the mirror that was fetched twice, not the time that this took.
`a_stream_that_catches_up_slowly_keeps_no_zone_that_its_row_has_left_for_good` is beside it. `a_stream_that_catches_up_through_a_full_socket_fetches_each_zone_that_its_row_passed_once` is the same with a full socket.

All three pass. `a_stream_that_follows_its_row_through_slow_zones_is_not_reset` is expected to fail. It shows that the zones are fetched in turn, so that their times add up and outlast the retention. No test shows the feeds that were opened again.

## Cost

A stream that is catching up may hold mirrors for longer. Every 400 ms it looks through them, and begins no further search once that has taken 0.25 ms.

## Review

An independent tester paused gateways through 18 moves on real processes. They fetched 6 pictures instead of 11 or 12, and caught up in 34 to 52 s instead of 61 to 64 s. Forged floors cost no more pictures.
