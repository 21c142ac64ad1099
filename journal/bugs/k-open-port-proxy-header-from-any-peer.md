# k-open-port: `--proxy-protocol` believes any peer

**Status:** fixed

**Class:** security hole

## How it showed

The manual warned of it, and a review of the known issues (by a model) listed it. A client that reached the port could claim any address.

## Cause

The header was read from every peer.

## Fix

The header is taken only from a `--trusted-proxy`, and other peers' connections are closed. Only a server that listens on loopback may go without that list. The metrics at the players' port were [the other half](k-open-port.md).

## Cost

Servers with `--proxy-protocol` need their balancers' addresses before they are upgraded.

## Test

`a_proxy_header_is_taken_only_from_a_trusted_proxy` in `sockets/opening.rs`. There is no script. The test was seen to fail without the fix.
