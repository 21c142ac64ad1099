# edges-1920: A stopping gateway closed its idle direct clients at once

**Status:** fixed

## How it showed

A developer confirmed a report of it on real processes. On SIGTERM, a gateway sent each idle client on its own port a `Goodbye`, and closed the connection in the same moment.
The protocol allows that, and nothing was lost. But P10 promises that a stopping gateway serves its clients while they move, and these had no frames or answers until they had connected elsewhere.

## Cause

A stopping gateway handed each client back to its edge as soon as that client had no unanswered call. A separate edge then moves the client to another gateway. The gateway's own edge does not while redirects are on, so it closed the client.

## Fix

The gateway keeps the clients of its own edge for 2 s, as it already kept those with unanswered calls. That edge asks all of them to move within the first second.

## Test

`a_stopping_gateway_serves_an_idle_direct_client_while_it_moves` in `crates/gateway/tests/gateway/rebalancing.rs`.

## Cost

A gateway can take up to 2 s longer to stop, if a client does not move when it is asked to.

## Review

An independent tester attacked the fix on real processes and found nothing. With 3,000 direct clients, a stopping gateway asked all of them to move within 1.04 s, and gave each at least 1.1 s to do so.
