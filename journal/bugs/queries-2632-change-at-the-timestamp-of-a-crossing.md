# queries-2632: A change with the timestamp of a centre's crossing is sent as an entry

**Status:** fixed

## How it showed

Seeds 7402639 and 7407804, of about 17,000, broke S2. In both, a departure in one shard and an update in a shard with a higher number have the same timestamp, so the update comes second.

In the first, the centre departs at 0@293, and the row is updated at 1@140. Shard 1 is in the frame's start. The `earshot` subscriptions got an `Enter` with the new value at the frame's end, and no change.
Another subscription with the same centre got the `Enter` of the old value and then the update, which is right.

## Cause

The centre's shard was heard late, and the stream had meanwhile passed the update without a frame, judging it by the old centre. A stream then owes an empty frame before it changes a binding at an earlier time.
That rule compared only timestamps, with `<`, and so missed a tie. The first guesses, the walk's order and a widened mirror, were wrong.

## Fix

A tie now counts as earlier. If it was not, the cost is one empty frame.

## Test

`a_change_that_has_the_timestamp_of_a_centres_crossing_is_sent` in `testing/sim/tests/seeds.rs` runs both seeds.
