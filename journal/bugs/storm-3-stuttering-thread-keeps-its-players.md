# storm-3: A stuttering thread of a live gateway keeps its players

**Status:** fixed

## How it showed

An independent tester (a model) stopped one of a gateway's two threads for 0.9 s of each second. Its players were never moved, so their views kept pausing. This began with [the rule that only the directory moves load](../who-moves-load.md).

## Cause

An edge leaves a silent thread of a live process only after 1.2 s. Shorter waits it reports, but the directory judges a process by its quickest thread.

## Fix

Each thread now has a capacity too, in `crates/directory/src/regions/capacities.rs`. It falls if edges wait for that thread alone for 4 s, and its crowd cannot explain that.
A thread that is stopped while it sleeps seems idle, and is emptied. One that is stopped at work takes over three times as long for its work as a sibling, and loses half of its share at a time.

## Test

`a_thread_that_keeps_edges_waiting_loses_its_zones_although_its_sibling_is_quick` and `a_busy_thread_that_lags_loses_its_zones_only_if_it_stalls`, in `crates/directory/tests/plans/capacities.rs`. The fix has not been run on real processes.
