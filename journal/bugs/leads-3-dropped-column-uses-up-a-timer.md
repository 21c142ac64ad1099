# leads-3: A timer is lost, because its run pays for a dropped column's bytes

**Status:** fixed

## How it showed

An independent tester of other testers' leads (a model) found it on real processes. A handler read 2,000 small rows before the sweep had removed a dropped column of 10 kB, and ran out of steps.

## Cause

A read was charged for the stored bytes.

## Fix

A read is charged for the row as the game sees it. A completing step now waits at every limit. [The design](../committed-work.md) has the rule.

## Test

In `crates/shard/tests/shard/unready_rows.rs`, `a_run_does_not_pay_for_a_dropped_column_that_the_sweep_has_yet_to_remove`.

## Cost

None.
