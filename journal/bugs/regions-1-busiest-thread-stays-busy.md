# regions-1: The busiest gateway thread is left well above the others

**Status:** open

## How it showed

Only in the planner's model of 400,000 players. Its first tests held the measure `busiest` under 1.3. After the model was refitted to a run on separate machines, and [the planner came to move fewer clients](../demand.md), it was 1.45 in the calm and 1.52 after a gateway's loss.
Each figure is of one seed.

## Cause

The planner leaves a thread alone until it is short of time or far over its share, because each move costs the thread that receives it. The refitted model is also noisier, and we have not separated the two.

## Fix

There is none yet. Cheaper moves would let the planner act sooner.

## Test

The two tests `the_busiest_thread_is_relieved_*`, in `crates/directory/tests/plans/whole_world.rs`, have the first bound and are expected to fail.
