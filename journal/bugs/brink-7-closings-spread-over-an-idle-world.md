# brink-7: Twenty calls a second in one corner cost an idle world 2,700 commits and 9,500 empty frames a second

**Status:** fixed
**Class:** other broken promise

## How it showed

An independent tester of overload (a model) found it on real processes. 4,000 idle players each followed four friends, while ten others walked in one zone. The gateway went from 20% to 50% busy.

## Cause

As in [brink-4](brink-4-party-frames-cost-empty-commits.md). In `Closing::to_pass`, another stream's closing also becomes overdue, so closings cause closings. A patch of that part alone left 1,860 commits.

## Fix

A stream asks for a closing only for a change that it can see, or for a real transaction that has waited for a second. It stays before closings, and no frame only passes them. [Needless closings](../needless-closings.md) has the rule and its traps.
The tester's script now counts 148 transactions and 130 frames a second.

## Test

- `streams_ask_for_all_the_closings_that_they_need_and_none_for_a_closing` in the oracle. We saw it fail with the old rule planted.
- `closings_cost_a_stream_next_to_nothing_however_long_it_stays_before_them` and `a_change_that_a_feed_filter_hides_is_passed_in_time` in the gateway's `cuts`, and `a_feed_says_which_batches_are_only_closings` in the node's `feeds`. We did not run those on the old code.

## Cost

Closings count as before while the zone's feed comes from a node of release 0.5.
