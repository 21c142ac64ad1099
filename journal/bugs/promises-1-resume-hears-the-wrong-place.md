# promises-1: A client that resumes hears the place that its player left, and misses the place where it is

**Status:** fixed

## How it showed

A player was moved by 60 m while its client was away. On resuming it got a shout from the old place, and never got one from beside it. There was no reset.

## Cause

A frame matches its changes as its queries were aimed at its start, and a catch-up was one frame however often the aim had changed.

## Fix

A frame ends at each *pivot*, in every shard, by logical timestamp (`stream/pivots.rs`, and "Where a frame ends" in `docs/guarantees.md`). Shards that join do so at that timestamp,
so their mirrors fetch the past. A step of a view's centre is a pivot only if it makes a difference to some later change. Three things came up on the way:

- A sifted mirror only guesses the timestamps of the transactions that it lacks, so a frame that is cut short stops before them.
- Our first version stalled for good if a shard of the frontier needed more of a joining shard than the timestamp allowed. The simulator found that, and the joining shard is now raised to what is needed.
- A stream moves on without a frame over changes that do not concern it. If it then hears of an earlier pivot, it first sends an empty frame, so that the rule can be checked from outside.

The checker (`promises/pivots.rs`) and the audit (`View.misjudged`) hold frames to the new rule. The cutoff of a limit and the reach of a nearest K are still those of the frame's start.
Ending a frame at each change of those would take a frame for nearly every transaction in a crowd.
A client that forges a floor can still make one frame run past a move, and so see a place that its player has left within the retention.

## Test

In `crates/gateway/tests/gateway/resuming.rs`: `it_hears_each_place_for_just_the_time_that_its_player_was_there`, `it_hears_the_zones_that_its_player_passed_through_and_their_neighbours` and `steps_that_make_no_difference_to_any_change_take_no_frames_of_their_own`.
In the simulator: `it_finds_a_frame_that_runs_on_after_its_view_has_moved`.

## Cost

A player who moves among changing rows gets up to one more frame for each step, and one more for each border. A catch-up takes up to one frame for each step, which [edges-7](edges-7-catching-up-is-quadratic.md) makes affordable. `zonedb log` prints each transaction's `stamp`.

## Review

An independent review ran over 1,000 new simulator seeds of eight kinds, six seeds of the fuzzer and three of the record check, which found no wrong frame, hang or crash in streams.
The test of guilds on real processes passed 42 of 42 runs on an overloaded machine, so the checker's new rule gave no false alarm there.
That rule orders shards by logical timestamps, as the gateway does, so it cannot see [queries-150](queries-150-access-ends-by-the-clocks.md). It also accepts [queries-261](queries-261-resume-skips-rows-that-made-the-cut.md).
