# trades-6: Other players take a timer beyond a run's limits with no large search, and it is lost

**Status:** fixed

## How it showed

An independent tester of trades and timers (a model) found it on real processes. A timer updated one number of a 48 kB row 200 times, went beyond 8 MiB, and left only a line in the log.

## Cause

A step waited only after one search of 512 KiB. A row was also charged in full at every write.

## Fix

A completing step now waits at every limit. [The design](../committed-work.md) has the rule. A row or timer that a run writes again now counts once. A single timer that throws becomes a dead letter.

## Test

In `crates/shard/tests/shard/every_limit.rs`, `every_kind_of_step_waits_at_every_limit_and_completes_once_the_cause_is_gone`. In `charges.rs`, `what_a_run_writes_again_counts_once`.

## Cost

Those of [the design](../committed-work.md#costs).
