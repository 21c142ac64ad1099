# calls-4: In a flooded zone, a light player who sends several calls at once has half of them refused

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

A hundred players flooded a zone. An honest player sent twenty trivial calls at once every two seconds, which is a tiny part of its equal share of the time. Of its 160 calls, 81 to 82 were refused as `Overloaded`. The same 160 calls all committed when they were sent one at a time.
This breaks "Callers who ask for more than their share have calls refused ... The others are not refused" (`docs/game-api.md`, "A busy zone").
`Backlog::serve` in `crates/node/src/load/backlog.rs` charges every call a whole `QUANTUM` of 250 µs, however little it took. A caller therefore gets one call in each round, a round among 100 heavy callers lasts 25 ms, and the rest of a burst expires after 40 slices. `is_light` helps only the first call of a new queue.
Charge a light caller what its calls really take, or let it keep its place at the front for as long as it is light.

## Fix

No fix has been tried yet.

## Test

[`calls/light_caller_is_refused.py`](../../known-bugs/calls/light_caller_is_refused.py), which is expected to fail.
