# queries-271: A zone joins a frame beyond a change that matched after the centre had moved

**Status:** open

## How it showed

Seed 275093 of the simulator breaks S2: "subscription 1 was aimed anew at 1@768, and a shard joined beyond a later change that matches". It was one of 1,580 new seeds.
A client that had just resumed got a frame from [0@685 1@766 3@598] to [1@772 2@576 3@601], without the change at 2@576. The clocks of that run were up to 2 hours wrong.

## Cause

It is not known, and the checker may be at fault. The centre's change at 1@768, the missed change and the frame's end at 1@772 have logical timestamps within 4 µs of each other, in that order.
A gateway that prepared a frame from there had zone 2's history back to position 109 and a floor of 575, so this is not [queries-151](queries-151-joining-zone-has-lost-the-past.md). Its cap was 28 ms beyond 1@768.
Look first at why `Search::centre` in `crates/gateway/src/stream/pivots.rs` did not take 1@768 for a pivot.

## Fix

None has been tried.

## Test

`a_zone_joins_no_later_than_the_step_that_reaches_it` in `crates/sim/tests/seeds.rs`, which is expected to fail. It depends on the seed's course, so it can stop failing without a fix.

## Cost

None.
