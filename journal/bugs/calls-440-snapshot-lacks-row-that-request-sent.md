# calls-440: A snapshot lacks a row that a request of its client's call has sent to a third zone

**Status:** partly fixed

## How it showed

A call in one zone asks a row in a second, whose request creates a row in a third. The client is answered and subscribes to that place. If the row is still in transit, the snapshot lacks it, and it follows as a change. This breaks S5.

## Cause

A snapshot reads the zone of the answer, but not the other zones of the exchange. Only the second zone knows of the row.

## Fix

A step of a call's exchange that sends rows to other zones parks its request or reply until they have arrived (`crates/shard/src/arrivals.rs`). The message then carries the positions of the arrivals, and the transaction of the answer needs them. This holds after a reconnect, and for every client.

The message does not wait for a zone that the directory says has stopped, or if there is no room to park it. A snapshot that is made just as that zone comes back may still lack the row.
To wait would close that, but a row that is given to an owner goes by way of the owner's home, and a stopped home must hold up no call (L3). That such a row has a second leg to go is [queries-530](queries-530-snapshot-lacks-gift-on-its-way.md).

## Test

`the_transaction_of_an_answer_needs_the_arrival_of_a_row_that_a_request_has_sent` and `an_exchange_does_not_wait_for_a_row_that_it_has_sent_to_a_stopped_zone` in `crates/shard/tests/shard/exchanges.rs`.
The rest is shown by `a_snapshot_has_a_row_that_a_request_of_its_clients_call_has_sent_on_its_way` in `crates/gateway/tests/gateway/open_bugs.rs`, which is expected to fail.

## Cost

Such a step takes one more round trip between zones, and one or two more transactions. If the rows' destination has just stopped, the answer is about 3 s late. It waits for as long as the two zones cannot reach each other while both run, or while the directory has stopped too.
Logs have a new note, for a parked message that overtakes an older one.
