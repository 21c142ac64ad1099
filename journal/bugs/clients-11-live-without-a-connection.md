# clients-11: A client with no connection said that it was live

**Status:** fixed

## How it showed

While its token function did not return, a TypeScript or C# client stayed live on a dead or closed connection.

## Cause

The wait for a credential stopped the connection's clock as well as those of the attempts, and nothing ended a move meanwhile.

## Fix

The wait stops only the attempts' clocks. A move that has neither a connection nor a credential is reported as a disconnection 2 s after it began.

## Test

The scenes "a silent connection is given up while a credential is awaited" and "a move that has neither a connection nor a credential is reported" in `clients/vectors.json`.

## Cost

None.

## Review

An independent review took each half of the fix out of the Rust and C# clients, and the matching scene failed each time. The vectors' renamed step has the same timings as before.
