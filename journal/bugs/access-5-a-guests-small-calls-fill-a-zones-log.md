# access-5: A guest's small calls fill a zone's log through the handlers of plain messages (the journal's suspicion is confirmed)

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

Each call sends a message whose handler changes one byte of a 60 KB row. 17,852 calls of one guest, in 44 s, filled the 2 GiB, and then every honest call was refused with `Overloaded` (27 of 27). When the call writes the row itself, the log stays at 306 MiB.
This breaks "one caller adds about 4 MiB a second to one server's logs" (`docs/game-api.md`, "Limits on sizes").
`Transaction::deliver` in `crates/shard/src/deliveries.rs` sets `payer` only for the legs of an exchange. Timers have no payer either, so in Driftmere a player can store chat for minutes and have all of it fade at one moment.
Charge every transaction that has an `origin` to that caller, and let a timer remember who set it.

## Fix

No fix has been tried yet.

## Test

[`access/message_handler_fills_log.py`](../../known-bugs/access/message_handler_fills_log.py), which is expected to fail.
