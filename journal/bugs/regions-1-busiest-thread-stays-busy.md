# regions-1: The busiest gateway thread is left well above the others

**Status:** open

## How it showed

Only in the planner's model of 400,000 players. Its first tests held the measure `busiest` under 1.3. After the model was refitted to a run on separate machines, and [the planner came to move fewer clients](../demand.md), it was 1.45 in the calm and 1.52 after a gateway's loss.
Each figure is of one seed.

## Cause

The planner leaves a thread alone until it is short of time or far over its share, because each move costs the thread that receives it. The refitted model's noise is a small part of it.

## Fix

There is none yet. Cheaper moves would let the planner act sooner. Lower thresholds alone meet the bound only in the calm, and make more players late.
These are means of the model's seeds 1, 2 and 7, for 50 calm seconds and for the time from 15 to 30 s after a gateway's loss.

| Change | Busiest | Moves a player | Late | Busiest after the loss | Late then |
|---|--:|--:|--:|--:|--:|
| None | 1.41 | 0.15 | 2.6% | 1.46 | 4.5% |
| The counts of work swing a fifth as widely | 1.38 | 0.12 | 2.2% | 1.44 | 4.4% |
| `SPARED` is 0.25 | 1.40 | 0.25 | 4.1% | 1.45 | 4.1% |
| `WEARY_STRAIN` is 0.12 | 1.40 | 0.25 | 3.9% | 1.47 | 5.4% |
| `STRAINED` is 0.25 | 1.33 | 0.23 | 3.4% | 1.45 | 3.2% |
| All three | 1.32 | 0.33 | 4.4% | 1.46 | 3.8% |
| They are 0.15, 0.1 and 0.15 | 1.29 | 0.41 | 4.5% | 1.60 | 5.8% |

## Test

The two tests `the_busiest_thread_is_relieved_*`, in `crates/directory/tests/plans/whole_world.rs`, have the first bound and are expected to fail.
