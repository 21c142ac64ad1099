# sockets-15: A guest who resumes at a full world waits behind the newcomers' hellos

**Status:** fixed

**Class:** other broken promise

Found by an independent tester of the clients and the front door (a model).

## How it showed

Beside 5,000 newcomers, and 40 ms from its gateway, a guest resumed in 1.65 s and a signed-in player in 50 ms.

## Cause

To the edge's core, a challenge was a hello without a token. So it took a ticket or an opening, and was deferred.

## Fix

`Credential` in `crates/protocol/src/guests.rs` tells the five kinds of hello apart for edges and gateways. A challenge takes neither a ticket nor an opening.

## Cost

Challenges are no longer deferred, like hellos with a token. Each still needs a new socket.

## Test

`a_guests_challenge_waits_behind_no_newcomer_and_takes_no_opening` in `crates/edge/src/edge/tests/logins.rs`. That failed without the fix. The finder's script holds, with 100 ms for the guest.
