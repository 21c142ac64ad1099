# checks-1241: The simulator took a deposed twin for a leader while its group was between two others

**Status:** fixed

## How it showed

The fixer of [calls-1001](calls-1001-row-outruns-its-calls.md) found it when a test of the simulator failed. A twin, which is the old process of a node that has been replaced, woke 3 s after one of its groups had chosen another leader.
Just then that group changed its leader again, and had none for 5 ms. The twin was counted as leading it, which excuses the group from the check of L4. The database did nothing wrong.

## Cause

A twin counted as deposed only while some replica was leading in a later term.

## Fix

Once a later leader has been seen, the twin stays deposed for that term. This only removes excuses.

## Test

`a_twin_that_wakes_after_its_groups_have_chosen_other_leaders_excuses_nothing` in `testing/sim/src/twins.rs` failed without the fix, and is unchanged. Whether it meets such a moment depends on the course of its seed.

## Cost

None.

## Review

An independent review found the check at least as strict, since the change only removes excuses.
