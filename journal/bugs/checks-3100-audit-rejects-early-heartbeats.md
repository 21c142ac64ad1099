# checks-3100: The audit rejects the heartbeats that a busy gateway sends before its welcome

**Status:** fixed

## How it showed

A maintainer (a model) ran the short audit on an overloaded machine. It failed two binary connections with "the first message is a heartbeat".

## Cause

[The protocol](../../docs/protocol.md) of release 0.3 says that a busy gateway sends a binary client heartbeats first. The audit applied JSON's rule to both encodings, so it failed whenever a welcome waited in line.

## Fix

The audit allows heartbeats before the welcome in binary only. The servers are unchanged.

## Test

The short audit, when a welcome takes half a second. No test forces that.
