# calls-3: A player escapes its quota of unsettled outcomes by stepping over a border

**Status:** fixed

## How it showed

A player who crossed a border after every twelve calls left 4,800 outcomes of 16 KB unsettled, and none was refused.

## Cause

Each step archived the row's record, and the quota counted only what the row still carried.

## Fix

A node adds up what it keeps for each caller, on rows and in archives. Beyond 4 MiB it refuses the calls that would make that caller's record large enough to be archived again ([Who pays](../who-pays.md)).

## Test

In `crates/node/tests/node/payers.rs`: `stepping_over_a_border_does_not_renew_a_callers_quota`.

## Cost

The quota for archives is for each node.
