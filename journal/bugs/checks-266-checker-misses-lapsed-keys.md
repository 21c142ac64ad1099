# checks-266: The checker demands the changes of a key that a column stopped naming within a frame

**Status:** fixed

## How it showed

Seed 53 of the simulator with `--focus ticks` failed with "a change never came". A column stopped naming a row and named it again within one frame, and the gateway made the row leave and enter, as "What a frame holds" requires.

## Cause

The aiming row moved to a zone that had to join beyond the pivot, because a shard of the frontier needed that much of it. So the frame passed two changes of the column. The checker compared the column only at the frame's ends.

## Fix

The checker reads each value that an aiming column takes within the frame, and owes nothing for a key that one of them lacks. It now also rejects a frame that sends the changes of such a key (R7).
Whether the frame was allowed to pass the first change is still judged by `promises/pivots.rs`.

## Test

`ticks_and_searches_over_borders_pass` in `testing/sim/tests/seeds.rs`, which has that seed.

## Cost

None.

## Review

An independent review traced the seed and came to the same cause. The client's own badge lost its leader at 1@94 and had one again at 0@80, and those are the two changes that the checker demanded.
Each changes the column itself, so R7 withholds them from a connected client too, however its frames are cut. The old check was therefore wrong. The simulator still finds all its planted bugs with the new one.

One gap was found by reading. The new check excused a lapsed key whether or not the frame was forced, and `promises/pivots.rs` judges only a column's first change in a frame.
A frame that wrongly passed three changes of one column, and dropped a key only at the second, could go unnoticed.
A lapse is now excused only if its logical timestamp is no later than that of something which the client already had, since nothing else can force a frame past it.
`s2_excuses_the_changes_of_a_lapsed_key_only_in_a_frame_that_was_forced_past_the_lapse` forges such a frame, and fails without that condition. `r7_is_broken_by_a_frame_that_sends_the_changes_of_a_lapsed_key` forges the opposite error.
