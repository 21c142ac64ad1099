# apps-5: A JSON client that leaves out `settled_below` ends up refused

**Status:** fixed

## How it showed

An independent tester of clients and connectors (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

- **Class:** PROMISE.
- **It takes:** plain use: one connection whose results add up to 4 MiB. That was 835 results of 5 KB, or, seen once, 4,231 exchanges with replies of 1 KB.
- **Promise:** `docs/protocol.md`, section 8: "A client that never sends a call twice may leave out ... `settled_below`" (PR1).
- **Seen:** it gets `Limit`, and 15 s later so does a call without a result. 3 of 3. The control holds.
- **Cause:** `Translator::decode` (`crates/protocol/src/json/incoming.rs`) fills in 1, so nothing is ever acknowledged.
- **Siblings:** by reading, such a player's row also carries or archives up to 1,024 outcomes at each border.
- **Fix:** fill in the connection's lowest unanswered number.

## Fix

The edge fills in the connection's lowest unanswered number.

## Test

`json_calls_need_no_birth_at_an_edge_whose_clock_is_ahead_and_need_not_be_settled` in `crates/zonedb/tests/cluster/edges/clients.rs`.

## Cost

A client that leaves the member out and does send a call again, which the protocol never allowed, can now be told *unknown* in place of the first answer.
