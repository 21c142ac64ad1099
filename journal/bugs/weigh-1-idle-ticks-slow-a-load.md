# weigh-1: Every zone logged every tick during a load

**Status:** fixed

## How it showed

An independent tester of the fixes (a model) found it on real processes. With 2,025 zones and ticks of 50 and 100 ms, a load took 30 s and 400 MB of log, where it had taken 3.5 s and 19 MB.

## Cause

The fix of crew-3 logged each period of each tick under `--for-load`.

## Fix

Only ticks with an interval of 5 s or more are logged.

## Test

`a_game_at_rest_logs_only_its_slow_ticks`, in `crates/script/tests/logic`.

## Cost

A faster tick can repeat a period if the export, the load, the publish and a failover all happen within it.
