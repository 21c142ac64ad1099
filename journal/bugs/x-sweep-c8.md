# x-sweep-c8: Four new seeds leave calls unrefused or a node unready

**Status:** fixed

## How it showed

A developer (a model) swept 3,000 new seeds, and 200 of each of 24 focuses, with a release build of commit 1c1af2f3.

- With `--focus lone-shared-outage`, seeds 3000098, 3000133 and 3000153 break C8. In the first, calls were not refused, though their shard could not sync. All 200 seeds of that focus pass at ce8433c9 and at ff2859ff, so this may be a regression.
- With `--focus sessions`, seed 3000122 has a node that is not ready 28 s after the last fault (L1).

## Cause

In seed 3000133, a follower repeated two first answers 0.8 s after a client had reconnected. The router took those for progress, since no decline had yet shown that the zone lacked a writer, and so refused the next calls after 2.3 s.

In seed 3000122, the planner kept moving replicas, one shard's about ten times in 15 s. It took a node's heat from the same average over 5 s by which it moves writers. Writers then rest, but replicas followed every swing of the load.

## Fix

A replica marks an answer that it only repeats, so the router no longer guesses.

A node's heat is now an average over a minute. With only that change, the seed passes on the commit on which it failed. A rest of 30 s after each copy lost, because it left a city's nodes at 1.45 times the mean heat, and still made four copies of a shard in a minute.

## Test

`a_first_answer_that_a_follower_repeats_late_puts_off_no_refusal`, in `crates/gateway/src/router/tests.rs`. `a_load_that_keeps_shifting_has_no_shard_copied_over_and_over`, in `crates/directory/tests/plans/placement.rs`.

## Cost

Replicas follow a crowd that moves up to about a minute later. Writers follow it as before.
