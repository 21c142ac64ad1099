# weigh-1: Every zone logged every tick during a load

**Status:** fixed

## How it showed

An independent tester of the fixes (a model) found it on real processes. With 2,025 zones and ticks of 50 and 100 ms, a load took 30 s and 400 MB of log, where it had taken 3.5 s and 19 MB.

## Cause

The fix of crew-3 logged each period of each tick under `--for-load`.

## Fix

At first, only ticks with an interval of 5 s or more were logged. Now no tick runs under `--for-load`, and the load records the periods that are used up ([moving a world](../moving-a-world.md)).

## Test

`backup::moving::a_moved_world_repeats_no_call_key_or_period_and_skips_none` fails if a tick runs before the publish.

## Cost

A tick with an interval of under 5 s can repeat a period if the export, the load and the publish all happen within it.
