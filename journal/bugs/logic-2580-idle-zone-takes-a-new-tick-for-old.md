# logic-2580: After an upgrade, an idle zone took a newly published tick for an old one

**Status:** fixed

## How it showed

An independent tester attacked the fix of logic-2500. A daily tick that was first published 10 s after an upgrade left 8 of 12 players unpaid that day.

## Cause

A zone listed the ticks of release 0.2 at its first input. For an idle zone, that was the publish.

## Fix

A zone that has yet to make its list is due at once, so it makes it as soon as its node has the game.

## Test

`an_idle_zone_notes_its_game_at_an_upgrade_and_runs_a_later_tick_for_every_row` in `crates/shard/tests/shard/ticks.rs` failed before the fix.

## Cost

None. The list commits with the zone's next transaction, so a zone that has no writer from the upgrade until such a publish still skips that one period.

## Review

An independent tester reran the script, which held in three runs of three. Upgraded idle nodes did not spin, and every row got the old tick and the new one exactly once, through kills, a drain and restores.

## Later

`tick_upgrade.rs` and its list are deleted. No `everyRow` runs in [the period of an upgrade](../ticks.md#the-period-of-an-upgrade) at all, whatever its name.
