# queries-2642: The oracle expects a later end of some frames in a crowd

**Status:** fixed

## How it showed

Seeds 20 and 293 of the oracle's crowd, in an unfinished sweep of 500, fail the rule that a frame ends at one timestamp in all that its gateway has heard. The checker accepts both runs.

## Cause

The evaluator was suspected, but the seeds show two separate faults of the engine.

- **Seed 20.** A stream that has passed transactions in silence sends an empty frame before one in which a binding changes earlier than those.
  It kept the finished draft meanwhile. That frame's end had been chosen before the empty frame was sent, and lacked what a lagging feed had brought since.
- **Seed 293.** A mirror guessed which transactions were blanks: those with no changes and consecutive timestamps. Updates of rows outside its window
  look the same, so a frame that was cut short stepped back over them. No query showed those rows.

## Fix

The draft begins again after the empty frame, and a history notes which of its positions are blanks. The evaluator is unchanged.

## Test

`a_frame_that_follows_an_empty_one_ends_in_all_that_had_been_heard_by_then` and `a_frame_does_not_stop_short_of_changes_outside_a_mirrors_window` in `crates/views/tests/oracle/main.rs`.

## Cost

A history takes 8 more bytes for each transaction, and that rare frame is made twice.
