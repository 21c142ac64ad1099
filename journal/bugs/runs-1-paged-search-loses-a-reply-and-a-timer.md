# runs-1: Others' rows fail a reply and a timer for good, if their searches have a limit

**Status:** fixed

## How it showed

An independent tester of the game's runtime (a model) found it on real processes. Twenty calls of `ctx.nearby` with a limit of one, among 400,000 rows, used up the time of both steps.

## Cause

A search was measured by the rows that it returned, so none counted as large.

## Fix

A completing step now waits at every limit. [The design](../committed-work.md) has the rule. Searches are no longer measured.

## Test

In `crates/shard/tests/shard/every_limit.rs`, `every_kind_of_step_waits_at_every_limit_and_completes_once_the_cause_is_gone`. `endless_timers_that_wait_for_a_publish_leave_the_thread_to_other_calls` in `crates/node/tests/node/slow_scripts.rs` bounds the retries.

## Cost

Those of [the design](../committed-work.md#costs).
