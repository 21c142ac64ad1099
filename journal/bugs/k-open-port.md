# k-open-port: A gateway serves its metrics to players

**Status:** open
**Class:** security hole

## How it showed

A reviewer of the documents and the code (a model) listed it. Whoever reaches a gateway's port for players can read `/metrics`. [The other half of this bug](k-open-port-proxy-header-from-any-peer.md) is fixed.

## Cause

Only edges have a port of their own for metrics.

## A fix to try

Give gateways `--metrics`.

## Test

[`k/open_port.py`](../../testing/known-bugs/k/open_port.py) is expected to fail.
