# trades-8: A repeating timer fires twice for one time after a failover

**Status:** fixed

## How it showed

An independent tester of trades and timers (a model) found it on real processes. A daily timer found nothing to reset, the player claimed a reward, and the next writer ran the same day's timer again.

## Cause

A run that failed or changed nothing was not logged, so the next writer found the timer overdue.

## Fix

With an interval of a second or more, the next transaction [notes how far the idle runs have come](logics-5-idle-repeating-timers-fill-the-log.md). For a shorter one, a new writer skips the times up to the last committed transaction, by the clock of the writer that made it. It does so before any row can leave with an old time.
The first attempt skipped up to the new writer's own clock. That repeats a time if this clock is behind, and loses the run that fell due during the election. It remains only for a writer that has applied no batch since its checkpoint.
T1 still lets a new writer repeat an idle run of a tick, and the guide to ticks now warns of that.

## Test

In `crates/shard/tests/shard/ticks.rs`, `a_repeating_timer_that_failed_or_changed_nothing_does_not_fire_for_that_time_again`.

## Cost

An idle run by a writer of release 0.3 is in no log, so its successor can still repeat it once.
