# lock-1: A server that passes a guest's challenge on gets its credential

**Status:** fixed

**Class:** security hole

It was known from the design of [the proofs](../proving-a-world.md).

## How it showed

A client with a stored guest dialled a server that forwarded its bytes to the guest's world. The proof came back right, and the client sent its credential through that server, whose operator could play as the guest from then on.

## Cause

A new load balancer and a stranger's relay show the client and the world the same bytes, and the default took both for the former. These defaults had been rejected:

| Default | Against |
|---|---|
| The world compares the dialled URL with the `Host` header | The relay writes that header |
| The world learns its URLs from new guests | The stranger can be a new guest |
| The proof is bound to the TLS session | Browsers do not show it, and honest balancers end TLS too |

## Fix

A guest is kept with [its homes](../homes-of-a-guest.md). Anywhere else the client stops and says why, unless the world vouches for both addresses.

## Cost

A world that changes its address must list both, in `guest-url` or in the game. A guest that an earlier library has stored has no homes until its first proof, which a relay passes unless `guest-url` is set. No fix for that is possible, since nothing records where it came from.

## Test

`a_server_that_passes_a_guests_challenge_on_gets_no_credential` in `crates/zonedb/tests/cluster/front_door/sign_in.rs`, which was expected to fail before, and `clients/typescript/test/travels.test.ts`.
