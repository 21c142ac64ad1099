# logics-5: Repeating timers that change nothing now log every run

**Status:** fixed

## How it showed

An independent tester of the newest fixes (a model) found it on real processes. 2,000 repeating timers of a second that changed nothing logged 10,000 transactions in 5.5 s, against the guide to ticks.

## Cause

To keep a new writer from repeating an idle run, every run of a timer with an interval of a second or more was logged.

## Fix

An idle run makes no transaction. It matters only once a later transaction has committed, so that one notes a cursor: the time and row up to which all such timers have fired.
It also notes the rows that still owe a run behind the cursor, such as one that has just arrived or whose timer waits. `crates/shard/src/writer/idle_runs.rs` has the rule.

Two simpler rules were rejected by reasoning. Skipping all times before the last transaction, as is done for faster timers, would lose a daily run that was a moment overdue at a failover. Logging each idle timer with the next transaction would save nothing in a busy zone.

## Test

In `crates/shard/tests/shard/ticks.rs`, `idle_runs_of_slow_repeating_timers_make_no_transaction_and_add_little_to_the_next` fails without the fix. The three tests after it check that no run is lost or repeated.

## Cost

Two new records, which take cluster version 2. Until `zonedb finalize`, each such run is still logged.
A run is also logged if it would leave over 16,384 rows to be noted at once, which takes that many timers that are all late by more than their interval.
