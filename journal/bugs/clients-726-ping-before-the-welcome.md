# clients-726: A paused client of this release sent arguments under the wrong names in another world

**Status:** fixed

## How it showed

An independent tester of the client libraries found it on real processes. The world behind an address was replaced, and a TypeScript client was paused for 11 s right after its `Hello`. When it woke, `pay({ gold: 1, gems: 50 })` committed as 50 gold and 1 gem (P9).

## Cause

Servers take a `Ping` as proof that the client has read the `Welcome` of the new history ([clients-1](clients-1-arguments-in-another-history.md)). All three clients pinged 10 s after their socket had opened, whether or not they had been welcomed.

## Fix

No client pings before it has been welcomed to the history that it knew. A client that is welcomed to another one closes that connection, so it never pings there.

## Test

The scene "a client that is paused does not ping before its welcome" in `clients/vectors.json`. The TypeScript and C# clients were seen to fail it before the fix.

## Cost

None.

## Later

A `Ping` no longer proves anything to a server ([version 3](../protocol-versions.md#version-3)), so clients ping whether or not they have been welcomed. The scene is now "a client that has pinged before another history's welcome connects again".
