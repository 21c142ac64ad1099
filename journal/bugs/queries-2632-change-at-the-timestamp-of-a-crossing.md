# queries-2632: A change with the timestamp of a centre's crossing is sent as an entry

**Status:** open

## How it showed

Seeds 7402639 and 7407804, of about 17,000, broke S2. In both, a departure in one shard and an update in a shard with a higher number have the same timestamp, so the update comes second.

In the first, the centre departs at 0@293, and the row is updated at 1@140. Shard 1 is in the frame's start. The `earshot` subscriptions got an `Enter` with the new value at the frame's end, and no change.
Another subscription with the same centre got the `Enter` of the old value and then the update, which is right.

## Cause

It has not been traced. `Time` orders such ties correctly, by reading. The next things to check are the history of a mirror that is widened for the new area, and that the checker's order is right in the second seed.
The oracle in `crates/views/tests` should draw such ties with filtered feeds.

## Test

`a_change_that_has_the_timestamp_of_a_centres_crossing_is_sent` in `crates/sim/tests/seeds.rs` is expected to fail.
