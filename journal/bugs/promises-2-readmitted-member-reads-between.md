# promises-2, queries-8, access-20: A member who is expelled and admitted again reads what was said in between

**Status:** fixed

## How it showed

A token from before the expulsion brought the guild's events and deleted lines from the time in which the player was not a member. A guild that the player had joined and left meanwhile was never heard.

## Cause

The aiming column was compared only at a frame's two ends.

## Fix

Each change of an aiming column is a pivot ([promises-1](promises-1-resume-hears-the-wrong-place.md)). What came before it gets one frame, and the change itself the next. A search tells only where a newly named row is now,
so `stream/earlier.rs` traces it back to the pivot, also if it has been deleted since. A client can force a longer frame with its floors. In such a frame a key that was not named throughout leaves and enters again, with no changes.
Our first version let a forged floor bring in the guild's shard as it is now, while the player's stayed at the time of its membership. Such a floor now takes every shard along.

The test `no_old_token_shows_a_former_member_anything_more` required that a former member get nothing even of the time before its expulsion. That contradicts S8, so it now requires those changes, and still forbids all later ones.

## Test

In `crates/gateway/tests/gateway/resuming.rs`: `it_hears_a_guild_for_just_the_times_that_it_was_a_member`, `it_hears_a_guild_that_has_since_moved_and_been_deleted`, `floors_do_not_show_a_former_member_what_its_guild_has_now` and `floors_that_force_a_long_frame_do_not_show_what_was_said_in_between`.
In the simulator: `it_finds_a_frame_that_runs_on_after_its_column_has_changed`.

## Cost

A catch-up takes two frames and up to one round of searches for each change of the column. Which of two shards' changes came first now depends on their clocks ([queries-150](queries-150-access-ends-by-the-clocks.md)).

## Review

An independent review found two more ways to read on with a forged floor, and both are fixed: [queries-264](queries-264-forged-floor-of-a-frontier-zone.md) and [queries-265](queries-265-forged-floor-at-a-blank.md). It also found [queries-263](queries-263-tracing-waits-for-an-unrelated-zone.md), which is open.
The changed test is right to require what was said before the expulsion. But its old form stood in for a fast clock, and that cover was lost. The tests of [queries-150](queries-150-access-ends-by-the-clocks.md) restore it.
