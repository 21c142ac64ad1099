# x-sweep-c8: Four new seeds leave calls unrefused or a node unready

**Status:** partly fixed

## How it showed

A developer (a model) swept 3,000 new seeds, and 200 of each of 24 focuses, with a release build of commit 1c1af2f3.

- With `--focus lone-shared-outage`, seeds 3000098, 3000133 and 3000153 break C8. In the first, calls were not refused, though their shard could not sync. All 200 seeds of that focus pass at ce8433c9 and at ff2859ff, so this may be a regression.
- With `--focus sessions`, seed 3000122 has a node that is not ready 28 s after the last fault (L1).

## Cause

In seed 3000133, a follower repeated two first answers 0.8 s after a client had reconnected. The router took those for progress, since no decline had yet shown that the zone lacked a writer, and so refused the next calls after 2.3 s.

In seed 3000122, the planner is still moving replicas. It moves shard 0 five times in 23 s, and why has not been traced.

## Fix

A replica marks an answer that it only repeats, so the router no longer guesses.

## Test

`a_first_answer_that_a_follower_repeats_late_puts_off_no_refusal`, in `crates/gateway/src/router/tests.rs`. Only its seed shows the unready node.
