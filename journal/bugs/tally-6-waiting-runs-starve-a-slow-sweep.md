# tally-6: Runs that waited for a slow migration starved its sweep

**Status:** fixed

## How it showed

An independent tester of the core (a model) published four to six migrations of about 20 ms a row within a minute, under a game whose runs read all of a zone's items. Minutes after the load had ended, some messages, ticks and start hooks had not run.

## Cause

A run that reads many such rows spends all its 250 ms on migrating them, takes no effect, and is tried again. Only the sweep can end that.

1. A zone divided its share for slow runs equally among its functions. Each waiting function therefore took as much as the sweep, in vain.
2. If the time ended between two migrations, the scheduler charged the run as one that had run away. At 0.5% of the thread, each such try cost at least 50 s, and ticks, start hooks and timers stayed suspended long after the sweep. The fix of [tally-5](tally-5-call-is-told-that-a-sound-migration-fails.md) would have made every try count so.

## Fix

The sweep gets as much as the zone's other slow functions together. A run that has migrated rows counts only as slow, by the rule with which the shard already blames no payer for it.

That still left half of the share to runs that tried in vain. So a tick, timer, message or hook whose last slow run used up its budget after migrating rows gets a quarter of its turn, and the sweep gets the rest. It gets its whole turn again as soon as the sweep has ended.
Calls, `onAdmit` and `onConnect` keep their turns, since their debt also holds up players whose rows need no sweep.

Keeping the rows that a failed run has migrated would waste nothing, but needs a second copy of rows that follows every write and move.

## Test

`functions_that_wait_for_a_sweep_do_not_slow_it`, `a_sweep_keeps_half_of_its_zones_share_however_many_functions_wait_for_it` and `functions_that_a_slow_migration_has_held_up_run_soon_after_its_sweep`, in `crates/node/tests/node/slow_scripts.rs`.

## Cost

During a slow sweep, the zone's other slow functions have half of its share between them. A function that waits for the sweep tries a quarter as often, which also delays its runs on other rows. An endless loop that reads an unmigrated row gets the share of slow runs until that row is rewritten.

Work that cannot migrate its rows within its own time still waits until the sweep has ended, as the guide says. Slow runs get a quarter of a thread in a zone, so at 20 ms a row that takes over 80 s for each thousand rows.
