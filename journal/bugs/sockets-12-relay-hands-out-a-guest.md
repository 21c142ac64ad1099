# sockets-12: A relay gets the credential of a player who visits it first

**Status:** fixed

**Class:** security hole

Found by an independent tester of the clients and the front door (a model).

## How it showed

A player joined a relay, and later played at the world's own URL as the guest that had come through it. The relay's operator had that character, despite `guest-url`.

## Cause

A stored guest had no note of who had given it.

## Fix

A guest is kept with [its homes](../homes-of-a-guest.md). A world whose `guest-url` is said to be [complete](latch-4-stopped-gateway-disowns-its-guests.md) disowns one that has no listed home, and any other does not vouch for it.

## Cost

Such a player is refused at the world's own URL until the operator gives `--guest-url-is-complete`, or the game's `mayReplaceGuest` agrees.

## Test

The rows "the world, if a relay gave it" and "the world, if a stranger's redirect led there" in `clients/typescript/test/travels.test.ts`. That failed with the client and the servers of `5362233a`. The finder's script holds in a copy that has that flag. Without it the player is refused, and the relay still gets nothing.
