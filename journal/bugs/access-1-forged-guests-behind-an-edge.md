# access-1: Behind a public edge, a gateway on loopback signed credentials with the empty secret

**Status:** fixed

## How it showed

With nodes and a gateway on loopback and no secrets, and an edge on every address, a stranger computed another guest's credential and took its gold.

## Cause

A gateway judged whether it needed secrets by its own listening addresses alone.

## Fix

A gateway now says in its handshake whether its signing secret or a JWT secret could be guessed, and an edge that other machines can reach refuses such a gateway and logs why. A server also counts as reachable if its `--url` names another host or it takes PROXY headers, which closes the same hole behind a proxy on the same machine.

Drawing a random key was rejected, because guests would lose their characters at every restart of the gateway.

## Test

`set_up::an_edge_that_others_can_reach_uses_no_gateway_whose_credentials_could_be_forged` and `set_up::a_gateway_on_loopback_needs_its_secrets_if_a_proxy_brings_it_clients`.

## Cost

The handshake between servers has one more field. A world that ran in this way must be given secrets, and its guests' old credentials are then refused.

## Review

An independent review tried gateways with no secret, a short signing secret and a short JWT secret, each behind an edge with a public `--url` and one with `--proxy-protocol`. The edges refused all of them, and took a gateway with a long signing secret.
