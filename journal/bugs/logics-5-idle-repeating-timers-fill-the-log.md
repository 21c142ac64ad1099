# logics-5: Repeating timers that change nothing now log every run

**Status:** open

## How it showed

An independent tester of the newest fixes (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

- **Class:** PROMISE. **Takes:** plain use: an interval of a second or more.
- **Promise:** TK3: "A run of a tick or repeating timer that changes no value logs nothing and sends nothing." The fix changed the guide, but the promise is frozen.
- **Seen:** `5_idle_repeating_timers_fill_the_log.py`. 2,000 idle timers log 10,000 transactions in 5.5 s.
- **Cause:** `LOGGED_INTERVAL_MIN` in `fire_timer` (0319e5b1), the deliberate price of trades-8.
- **Last release:** holds. This is a regression.

## Test

`testing/known-bugs/logics/5_idle_repeating_timers_fill_the_log.py` is expected to fail.
