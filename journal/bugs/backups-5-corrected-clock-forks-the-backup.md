# backups-5: Setting the agent's clock back forks the backup at an earlier restart

**Status:** fixed

## How it showed

An independent tester of backups (a model) set the agent's clock back by 35 s, 45 s after a restart of all nodes. The history then counted as forked.

## Cause

A timeline's beginning was reckoned back from its last moment, so it moved earlier with each step of the clock, and later with each gap. The second error could make a copy pass for a restart.

## Fix

The object `began` has the time of the first moment. For a timeline that an earlier release began, the reckoning starts from its oldest moment.

## Test

`a_clock_that_is_set_back_long_after_a_restart_makes_no_fork` and `a_copy_that_ran_beside_an_idle_world_stays_a_fork_after_a_gap_and_once_its_first_moments_have_expired`, in `crates/backup/tests/moments/timelines.rs`.

## Cost

One more object for each timeline, which earlier releases ignore.
