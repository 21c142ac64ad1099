# studio-5: A failed migration rejects players' calls, and raises no alert

**Status:** fixed

## How it showed

An independent tester who worked as a studio would (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

- **Class:** PROMISE, and rather a gap than a false statement. **Takes:** plain use, with a migration that throws. **Script:** `5_failed_migration_raises_no_alert.py`.
- **Promise:** "A `critical` alert means that players are affected or that data is at risk" (`monitoring/alerts.yml`). No document says that the alerts cover less than `status --check`.
- **Seen:** A migration threw for half of 100 players. All calls of one such player failed for 30 s, and `status --check` failed, but no alert was even pending. 3 of 3 runs. The control, whose migration succeeds, held in 2 of 2.
- **Cause:** `crates/server/src/node/metrics.rs` has no metric of migrations, and rejected calls are not refusals.
- **Elsewhere (from reading):** No rule covers a cut link, a shard that lacks a replica while all nodes answer, or a node that has not loaded the game.
- **Direction:** Give each reason for which `status --check` fails a metric and a rule.

## Fix

Every reason for which `status --check` fails now has a metric and an alert, as [studio-1](studio-1-stopped-world-raises-no-critical-alert.md) describes. A failed migration is critical.

## Test

`every_check_of_the_status_is_exported_and_fails_when_that_does` in `crates/zonedb/tests/cluster/monitoring.rs`. The tester's script holds.

## Cost

None beyond that of studio-1.
