# k-dead-letters: Beyond 4 MiB of dead letters, a failed request that nobody awaits leaves none

**Status:** partly fixed

**Class:** lost data

## How it showed

A review of the known bugs against the promises (by a model) found it. C7 keeps every message that nobody takes, but such a failure was only logged once its zone had 4 MiB of dead letters of any kind.

## Cause

All dead letters counted towards the quota that stops their senders. The fix of [logics-3](logics-3-upgraded-game-chokes-on-dead-letters.md) therefore kept these only within a sixteenth of it.

## Fix

These failures have 64 MiB of their own, and count towards no quota, so they stop no sender. Beyond that, each handler still has 1 MiB, so routine failures do not displace rare ones.
The rest are logged, counted in `zonedb_dead_letters_dropped_total`, and shown by `zonedb status` until the dead letters are cleared. A new writer shows that there is no room too, and counts from zero.
That room exists only once the upgrade from release 0.5 is finalized ([chimes-2](chimes-2-old-writer-stops-senders.md)).

A zone cannot keep them all without either growing for ever or stopping the sender, so some are still dropped. A dead letter still cannot be run again, which would be a new command.

## Cost

A game whose unawaited requests fail as a matter of course now keeps up to 64 MiB in a zone, where it kept 4 MiB. An empty `.returned()` avoids that.

## Test

`failed_requests_that_nobody_awaits_are_kept_or_counted_and_stop_no_sender` in `crates/shard/tests/shard/every_limit.rs` is the test of logics-3, which expected under ten letters and now expects each failure to be kept or counted. The test after it checks that nothing else is dropped. The first fails without the fix.
