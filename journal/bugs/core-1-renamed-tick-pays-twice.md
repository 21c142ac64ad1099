# core-1: Renaming a daily tick pays everybody twice in one day

**Status:** fixed

## How it showed

An independent tester of the core (a model) found it on real processes. A publish changed only the tick's exported name, and printed no warning. Another tester found the same, as tools-12.

## Cause

A zone knows a tick by its name. An `everyRow` that became an `everyZone` ran again too, since the zone's row sorts after all others.

## Fix

Only the operator knows whether a tick is new. So `zonedb publish` refuses to remove one and add another, unless `--new-ticks` names it. `zonedb dev` does not refuse, since it has no flags for a save. A zone's tick skips a period in which its name has run for any row.

## Test

`a_publish_that_may_rename_a_tick_must_say_that_the_tick_is_new` in `crates/zonedb/tests/cluster/operating.rs`. In `crates/shard/tests/shard/ticks.rs`, `a_tick_of_rows_that_becomes_one_of_the_zone_does_not_run_again_in_its_period`.

## Cost

A publish that really replaces a tick needs the flag.
