# leads-29: `subscribe --once` waits in silence for a stopped zone

**Status:** open

## How it showed

An independent tester who followed up other testers' leads (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

HANG, in 3 runs of 3. `docs/operating/repair.md` says that "clients that watch it are told". It printed nothing for 35 s.
`subscribe` in `crates/zonedb/src/play.rs` leaves out `on_event` for `--once`. Pass it.

## Test

`testing/known-bugs/leads/29_subscribe_once_waits_in_silence.py` is expected to fail.
