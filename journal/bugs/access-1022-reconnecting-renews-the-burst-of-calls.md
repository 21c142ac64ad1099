# access-1022: A guest passes its limit on calls by reconnecting

**Status:** fixed

## How it showed

An independent tester found it on real processes. One guest of Fireflies sent 4,000 calls on each of three connections, and reconnected. It committed 250,000 to 500,000 calls in 10 s, where its four connections allow 57,000, and a newcomer's view had about 150,000 sparks.

## Cause

Every new connection had a full burst of 4,096 calls. Only the rates of subscriptions belonged to the identity.

## Fix

An identity now also has an allowance of calls in each gateway process, which outlasts its connections. It is that of all the connections that the identity may have: four for a guest, and `--connections-each` for others.
So a client that keeps its connections never meets it, and a guest with one connection can send a whole burst again after each of three reconnects or moves in a row.

A connection takes 64 calls at a time from that allowance, and gives back the rest when it closes. So few calls take the table's lock, and a reconnect costs nothing by itself.

Like the other rates, this one holds for each gateway. `flash` still has no bound of its own, so a guest's sparks are bounded only by that rate.

## Test

`a_guest_that_reconnects_has_no_more_calls_than_its_four_connections_would`, in `crates/gateway/tests/gateway/isolation.rs`.
`a_guest_that_reconnects_often_loses_none_of_its_calls` and `each_of_a_guests_four_connections_has_its_whole_burst_and_rate` check that honest clients are not refused.

## Cost

One call in 64 takes a lock that a gateway's threads share. A call that is sent again after a reconnect counts again, so a guest that uses the whole rate of all four connections may then be refused with `Limit`.

## Review

An independent tester reran the first case on real processes, and it held. None of 52,749 calls of honest clients that kept reconnecting was refused.
