# lock-1: A server that passes a guest's challenge on gets its credential

**Status:** open

## How it showed

A client with a stored guest dialled a server that forwarded its bytes to the guest's world. The proof came back right, and the client sent its credential through that server, whose operator could play as the guest from then on.

## Cause

These two histories show the client and the world the same bytes:

1. The operator puts a new load balancer, with a new name and certificate, before the world. Its guests must keep their characters.
2. A stranger does the same, and invites players to it.

## Fix

No default is safe in both. With `--guest-url` the operator says which is which.

| Default | Against |
|---|---|
| The world compares the dialled URL with the `Host` header | The relay writes that header |
| The world learns its URLs from new guests | The stranger can be a new guest |
| The client keeps to the URL that issued the credential | It loses every guest in the first history, and stored guests have no URL |
| The proof is bound to the TLS session | Browsers do not show it, and honest balancers end TLS too |

A client could prove in turn that it has the credential, and never send it. The relay would then have the guest only for as long as it held that connection.
That needs a nonce from the server, and another way for an edge to show the next gateway who the player is. It has not been built.

## Test

`a_server_that_passes_a_guests_challenge_on_gets_no_credential` in `crates/zonedb/tests/cluster/front_door/sign_in.rs` is expected to fail. `a_guests_credential_goes_to_its_own_world_at_any_address_and_to_no_other` there covers `--guest-url`.
