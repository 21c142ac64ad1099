# apps-7: An edge whose clock is ahead gets all JSON calls without `born` refused

**Status:** fixed

## How it showed

An independent tester of clients and connectors (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

- **Class:** PROMISE.
- **It takes:** one fault: one edge's clock is two minutes ahead.
- **Promise:** `docs/protocol.md`, section 8, lets such a client leave out `born` (PR1).
- **Seen:** every such call got `Clock`, on six new connections in 30 s, while calls with `born` committed on the same ones. 2 of 2. The control holds.
- **Cause:** `Sockets::on_frame` (`crates/server/src/sockets/reading.rs`) gives the translator the machine's wall clock, and not the time of the `Welcome`.
- **Siblings:** a gateway's own clock does the same, which was seen once. By reading, a clock that is far behind gives *unknown* on busy rows.
- **Fix:** date such calls from `Welcome.time`.

## Fix

Gateways tell their edges the nodes' time when a channel opens and every second, and an edge dates such calls by that. The time of the connection's own `Welcome` would come too late for a call that follows the `hello` at once.

## Test

`json_calls_need_no_birth_at_an_edge_whose_clock_is_ahead_and_need_not_be_settled` in `crates/zonedb/tests/cluster/edges/clients.rs`.

## Cost

It is a new record, so an edge goes by its own clock until `finalize`.
