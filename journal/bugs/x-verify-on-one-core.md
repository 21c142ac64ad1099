# x-verify-on-one-core: `backup verify` was over five times slower than a large world plays

**Status:** partly fixed
**Class:** other broken promise

## How it showed

A developer (a model) backed up about 230 s of play by 400,000 players, which took 21 GB. `backup verify` had not finished after 20 minutes. It used 1.1 of 8 cores, and printed nothing.

## Cause

One thread applied every shard's log, and checked every shard's dependencies twice for each moment. The profile of a world of 500 zones was flat. The largest item was the check of dependencies, at 10%.

## Fix

The shards' logs are applied, and their dependencies checked, on a pool with a thread for each core. Batches are decoded by the threads that read them. Restores gain this too. `verify` shows a bar, or a line each minute without a terminal.

Each build ran three times by turns, unoptimized, on 8 cores of a busy machine. The times are in seconds.

| Backup | Before | New threads for each step | The pool |
|---|---|---|---|
| 10,000 players in 500 zones, 38 moments, 52 MB | 1.96, 2.31, 2.24 | 1.12, 1.20, 1.21 | 0.75, 0.89, 0.84 |
| Mostly logins in 100 zones, 74 moments, 10 MB | 0.54, 0.44, 0.57 | 1.18, 1.15, 1.14 | 0.32, 0.35, 0.39 |

Our first fix started threads for each step, as reading does. That doubled the time of a quiet backup.
To verify several bases at once was rejected, since each needs the whole world in memory.

## What is left

The large backup has not been verified again. Even with all 8 cores busy it would take about as long as the world played, so a week of it cannot be verified daily. That needs more cores, or a verification of only the last day.

## Test

None, since speed is not tested. The backup's tests on real processes use the pool.

## Cost

About 10% more processor time.
