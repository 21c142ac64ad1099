# k-open-port: A gateway serves its metrics to players, and `--proxy-protocol` believes any peer

**Status:** open
**Class:** security hole

## How it showed

A reviewer of the documents and the code (a model) listed it. Whoever reaches a gateway's port for players can read `/metrics`. Whoever reaches an edge past its balancer can claim any address.

## Cause

Only edges have a port of their own for metrics, and the PROXY header is not tied to `--trusted-proxy`.

## A fix to try

Give gateways `--metrics`, and take the header only from trusted proxies.

## Test

[`k/open_port.py`](../../testing/known-bugs/k/open_port.py) is expected to fail.
