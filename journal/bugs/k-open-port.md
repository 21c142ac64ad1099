# k-open-port: A gateway serves its metrics to players

**Status:** fixed
**Class:** security hole

## How it showed

A reviewer of the documents and the code (a model) listed it. Whoever reaches a gateway's port for players can read `/metrics`. [The other half of this bug](k-open-port-proxy-header-from-any-peer.md) is fixed.

## Cause

Only edges had a port of their own for metrics.

## Fix

Gateways have `--metrics` too. At the players' port, `/metrics` needs the admin token.

The exception is a gateway whose settings say that no other machine reaches it, which is the test that also lets it run without secrets: it listens on loopback, and has no proxy's settings and no public `--url`. It must have no `--metrics` either, and it still refuses a request that has a proxy's header or another host's name.
To go by the peer's address was rejected, since a proxy on the same machine is a loopback peer.

A proxy of which such a gateway has not been told, and that leaves no trace in the request, cannot be told from a local reader. Any one of those settings closes that.

## Cost

Prometheus must be pointed at the new port. The bench sends the admin token, which release 0.5 ignores.

## Test

`players_cannot_read_a_gateways_metrics` in `crates/zonedb/tests/cluster/front_door/listener.rs`. It was seen to fail without the fix. The script that showed the bug read from a gateway on loopback without any setting, which still answers, so this test replaces it.
