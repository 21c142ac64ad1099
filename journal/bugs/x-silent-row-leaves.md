# x-silent-row-leaves: A row that is pushed out of a limit leaves, where it should be removed

**Status:** open
**Class:** wrong answer

## How it showed

A developer (a model) found it with a new seed of the oracle, just before `932be7e4`. Both of its judges reject the frame. It has not been shown on real processes.

The query has an area, a filter on a hidden column and `.limit(2)`. One transaction changed only that hidden column of the result's last row, which still passed the filter, and raised another row into its place.
The frame has the other row's insert and a `Leave`, where [the definition](../../testing/checker/frames.md) has a `Remove` with the transaction's position (S2). The result after the frame has the right rows.

## Cause

It has not been traced. The update is [silent](brink-2-hidden-updates-cost-watchers.md), and such an update must have an op if its transaction moves the result's edge past its row. So that exception seems to miss a case.

## Test

`ORACLE_SEEDS=3028..3029 cargo test --workspace --test oracle says_in_rooms -- --nocapture` prints the frame. No test pins it yet, since that seed moves with the shard's code.
