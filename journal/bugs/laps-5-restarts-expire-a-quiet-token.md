# laps-5: A failover and a later rolling restart expire a token that has missed only closings

**Status:** open

## How it showed

An independent tester of the newest fixes (a model) found it on real processes. This is that report, whose cause comes from reading.

- **Class:** PROMISE, minor. **Takes:** one ordinary fault, and then a rolling restart.
- **Promise:** S4 and S6.
- **Seen:** the client is reset as `expired`, and hears none of five lines that are a second old. Without the failover it hears all five.
- **Cause:** `close` (`shard/requests.rs`) begins a new lull for each writer, and only the last is stored. The journal of streams-3 names this cost, but neither Known issues nor `guarantees.md` does.
- **ce8433c9:** no. It is a regression of b7494ed4.

## Test

`testing/known-bugs/laps/5_restarts_expire_a_quiet_token.py` is expected to fail.
