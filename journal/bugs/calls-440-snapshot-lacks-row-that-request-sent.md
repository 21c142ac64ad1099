# calls-440: A snapshot lacks a row that a request of its client's call has sent to a third zone

**Status:** fixed

## How it showed

A call in one zone asks a row in a second, whose request creates a row in a third. The client is answered and subscribes to that place. If the row is still in transit, the snapshot lacks it, and it follows as a change. This breaks S5.

## Cause

A snapshot reads the zone of the answer, but not the other zones of the exchange. Only the second zone knows of the row.

## Fix

A step of a call's exchange that sends rows to other zones parks its request or reply until they have arrived (`crates/shard/src/arrivals.rs`). The message then carries the positions of the arrivals, and the transaction of the answer needs them. This holds after a reconnect, and for every client.

The first fix did not wait for a zone that the directory said had stopped, or if there was no room to park the message. A snapshot that was made just as that zone came back could still lack the row.
The message now always waits. A row that is given to an owner may have further legs to go after that, and since the fix of [queries-530](queries-530-snapshot-lacks-gift-on-its-way.md) the message waits for those too.

## Test

`the_transaction_of_an_answer_needs_the_arrival_of_a_row_that_a_request_has_sent` and `an_exchange_waits_for_a_row_that_it_has_sent_to_a_stopped_zone` in `crates/shard/tests/shard/exchanges.rs`.
The second replaces a test of the opposite. The check of L3 now counts the zones to which an exchange has sent rows as zones that it touches.

## Cost

Such a step takes one more round trip between zones, and one or two more transactions. The exchange waits for as long as the rows' destination is stopped or out of reach, and its client is told *unknown* after 30 s.
For a row that is given to an owner, that destination may be the owner's home. These messages take none of the shared room for parked messages, and are bounded for each caller instead ([calls-1300](calls-1300-exchanges-that-wait-for-gifts-take-all-room.md)).
Logs have a new note, for a parked message that overtakes an older one.
