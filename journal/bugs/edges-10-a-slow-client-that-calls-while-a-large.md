# edges-10: A slow client that calls while a large frame is on its way is closed as idle, and never gets that frame

**Status:** fixed

## How it showed

A client reads a snapshot of 20 MB at 100 KB a second, pings every 2 s, and makes 300 calls. After a minute the server hangs up, and the client has no snapshot, no answers and no `Goodbye`. Without the calls it gets everything. A client that reconnects resends those calls, so it meets the same end again (reasoned). At the documented 4 KiB a second, a frame of half a megabyte should be enough, and so should a `Game` message of 16 KiB in place of the answers.
It breaks L1, and the protocol's rule that only a client that has sent nothing for 60 s is closed.

## Cause

A socket with 16 KiB of untaken answers is not read, so the client's pings reached neither the edge nor the gateway.

## Fix

Only the edge judges idleness now. It counts it as a sign of life when a socket that is not being read takes some bytes, and when part of a long message comes.

## Test

`a_client_that_is_not_being_read_is_alive_while_it_takes_what_it_was_sent` in `crates/server/src/sockets/reading.rs`, `a_client_is_not_idle_while_its_driver_answers_it_or_sees_it_at_work` in `crates/edge/src/edge/tests/recovery.rs`, and `a_gateway_leaves_it_to_the_edge_to_say_that_a_client_is_idle` in `crates/gateway/tests/gateway/rebalancing.rs`.

## Cost

None.
