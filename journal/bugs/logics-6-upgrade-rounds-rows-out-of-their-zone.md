# logics-6: The upgrade rounds a published game's rows out of their zone

**Status:** fixed

## How it showed

An independent tester of the newest fixes (a model) found it on real processes. A game of release 0.3 kept each zone's boss a millimetre inside `ctx.zone`. After the upgrade the boss was rounded over the border, its zone made another, and 2 bosses became over 10.

## Cause

The fix of [studio-6](studio-6-precision-makes-a-border-a-wall.md) changed the rounding for stored games too.

## Fix

A game that release 0.3 published is rounded within the zone, as its documents said. One that release 0.4 publishes is rounded to the nearest multiple in the world.

No one rule serves both. The boss at 99.99 asks for 99.999 and must stay, and a sheep at 99.99 that takes a step of 9 mm asks for the same and must cross.

## Test

`a_game_that_release_0_3_published_keeps_its_positions_in_their_zone` in `crates/shard/tests/shard/precision.rs`.

## Cost

A game that clamps positions to its zone must keep them a whole precision inside before it is published again. Until that publish it keeps studio-6.
