# apps-5: A JSON client that leaves out `settled_below` ends up refused

**Status:** open

## How it showed

An independent tester of clients and connectors (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

- **Class:** PROMISE.
- **It takes:** plain use: one connection whose results add up to 4 MiB. That was 835 results of 5 KB, or, seen once, 4,231 exchanges with replies of 1 KB.
- **Promise:** `docs/protocol.md`, section 8: "A client that never sends a call twice may leave out ... `settled_below`" (PR1).
- **Seen:** it gets `Limit`, and 15 s later so does a call without a result. 3 of 3. The control holds.
- **Cause:** `Translator::decode` (`crates/protocol/src/json/incoming.rs`) fills in 1, so nothing is ever acknowledged.
- **Siblings:** by reading, such a player's row also carries or archives up to 1,024 outcomes at each border.
- **Fix:** fill in the connection's lowest unanswered number.

## Test

`testing/known-bugs/apps/5_json_client_without_settled_below_is_refused.py` is expected to fail.
