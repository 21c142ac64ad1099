# wires-1: An `Unsubscribe` that crossed a dropped result reset the client's other queries

**Status:** withdrawn

## How it showed

An independent tester of clients and game code (a model) found it on real processes. A client unsubscribed from a query that waited for a migration, while its uplink was stalled. The gateway dropped the result and sent its snapshot meanwhile. At the next reconnect the client got `BadToken`, and its other query missed about 30 events.

## Cause

A frame's `ended` both answers an `Unsubscribe` and drops a result. The client took the drop for the answer, and forgot the subscription. The next seals covered it again, so its token no longer fitted them.

## Fix

A seal lists the subscriptions whose results have ever been dropped, and a token may lack those. That covers the three libraries, edges, and any client that follows the protocol. A token that lacks another subscription is still bad.

Having each client remember the subscriptions that it has ended would need a change to all of them, and no message tells a client when it may forget one.

**What is left.** The TypeScript library of release 0.3 takes that snapshot for a violation, fetches all its results again, and reports that. By reading, so do the other two of that release.
When the gateway sends the snapshot, it cannot tell this client from one that has not unsubscribed. Only an answer from the client would tell, and the protocol has no request of a server that a client must answer. A WebSocket ping could serve, but only the edge can send one, and holding a snapshot for it would need a new exchange between edges and gateways. We did not build that.

By reading, the list is also lost if an edge moves the client between the drop and the snapshot.

## Test

`a_token_may_lack_a_subscription_only_if_its_result_has_been_dropped`, in `crates/gateway/tests/gateway/migrations.rs`.

## Cost

A few more bytes in the seals of such a stream.

## Release 0.5

The libraries of release 0.3 are no longer supported, and the changelog says so. A server cannot refuse them: they offer the same subprotocol and the same features as those of 0.4, and a `Hello` names no library. So such a client still has this bug. Its script is deleted.
