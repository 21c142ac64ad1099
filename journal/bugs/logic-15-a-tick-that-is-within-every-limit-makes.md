# logic-15: A tick that is within every limit makes its zone refuse all calls for as long as it runs

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

500 NPCs each have a struct of 5 KB, of which an `everyRow` changes one field ten times a second. From 42 s on, every call in the zone is refused as `Overloaded`. Nothing slows the tick, so nothing bounds the log in memory either. journal/ticks.md admits this, and the reference does not.
game-api.md says that callers who ask for no more than their share are not refused.
`check_log_size` in `crates/node/src/replica/writer.rs` stops requests at 2 GiB, and nothing stops background work at any size.
Count the bytes of ticks and repeating timers as a debt, as their time is, so that they skip periods and are reported well before calls are refused.

## Fix

No fix has been tried yet.

## Test

[`logic/tick_fills_log.py`](../../known-bugs/logic/tick_fills_log.py), which is expected to fail.
