# clients-251: Two worlds behind one address made clients reconnect without any pause

**Status:** fixed

## How it showed

Behind a balancer that took two worlds by turns, one client made 569 connections in 5 s.

## Cause

Since the fix of clients-1, a client that meets another history connects again as after a redirect, which has no backoff.

## Fix

In all three clients, only the first change of history in a row is followed at once. Any further one counts as a failure.

## Test

The scene "a client backs off when two worlds take turns at one address" in `clients/vectors.json`.

## Cost

None.

## Review

An independent review replaced a world under this release's TypeScript client and those of releases 0.1 and 0.2, and cut each connection twice right after the `Welcome`. No argument changed its name, and each client made four connections in all.
