# queries-1963: A gateway that is short of processor time takes minutes to catch up with a large owner's moves

**Status:** open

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

None has been tried. A stream could keep every mirror that it has used for as long as it is behind. But a client that stays behind could then hold a mirror of every zone that its rows have visited, so that needs a bound on memory.

## Test

`a_stream_that_catches_up_slowly_fetches_each_zone_that_its_row_passed_once`, in `crates/gateway/tests/gateway/open_bugs.rs`, is expected to fail. It shows the mirror that is fetched twice, not the time that this takes.

## Cost

None.
