# storm-3: A stuttering thread of a live gateway keeps its players

**Status:** open

## How it showed

An independent tester (a model) stopped one of a gateway's two threads for 0.9 s of each second. Its players were never moved, so their views kept pausing. This began with [the rule that only the directory moves load](../who-moves-load.md).

## Cause

An edge leaves a silent thread of a live process only after 1.2 s. Shorter waits it reports, but the directory judges a process by its quickest thread.

## Proposed fix

Judge `edges_wait` by thread, in `crates/directory/src/regions/capacities.rs`. That has not been tried. A thread that lags for its crowd must not be emptied for it.

## Test

`a_thread_that_keeps_edges_waiting_loses_its_zones_although_its_sibling_is_quick`, in `crates/directory/tests/plans/capacities.rs`, is expected to fail.
