# logics-6: The upgrade rounds a published game's rows out of their zone

**Status:** open

## How it showed

An independent tester of the newest fixes (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

- **Class:** WRONG. **Takes:** plain use: an upgrade, with no publish and no `finalize`, of a game that keeps rows with a precision just inside `ctx.zone`.
- **Promise:** UP1, GA1, and the rule of UP3 that a published game runs as before. The last release's `zonedb.d.ts`: "nearest multiple in the same zone". The changelog says nothing.
- **Seen:** `6_upgrade_rounds_rows_out_of_their_zone.py`. A zone's boss crosses the border, its zone makes another, and 2 bosses become over 10 within seconds.
- **Cause:** `Grid::round` (`crates/model/src/geometry.rs`, 0c81d45b) has changed for stored games too. In a mixed cluster the result depends on which node writes.
- **Last release:** holds. This is a regression.

## Test

`testing/known-bugs/logics/6_upgrade_rounds_rows_out_of_their_zone.py` is expected to fail.
