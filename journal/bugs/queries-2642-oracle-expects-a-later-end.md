# queries-2642: The oracle expects a later end of some frames in a crowd

**Status:** open

## How it showed

Seeds 20 and 293 of the oracle's crowd, in an unfinished sweep of 500, fail the rule that a frame ends at one timestamp in all that its gateway has heard. The checker accepts both runs.

## Cause

In seed 20 the frame ends at the heads of both mirrors. The evaluator does not see what the gateway has mirrored: it assumes that every feed that does not lag has been taken in after 250 ms.
So the evaluator is probably wrong. Why that mirror was behind is not known, and seed 293 has not been traced.

## Test

`a_frame_in_a_crowd_ends_at_one_timestamp` in `crates/views/tests/oracle/main.rs` is expected to fail.
