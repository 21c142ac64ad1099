# sockets-4: Another world can put its own guest in front of a player's

**Status:** fixed

**Class:** lost data

Found by an independent tester of the clients and the front door (a model).

## How it showed

After one visit to a stranger's server, a player entered its own world as the stranger's guest at every launch.

## Cause

The clients stored any text that a `Welcome` had. A text with a space became two entries, and a renewal whose predecessor was not found went first.

## Fix

All three cores treat a `Welcome` as malformed unless its credential has the issued form, is its caller's, and keeps the key that was offered. A client with a JWT takes no credential. The stores drop words of any other form, put a guest whose predecessor is gone last, and keep at most four credentials of a guest, so that renewals cannot fill them. What a stranger gives is also [at home only at its address](../homes-of-a-guest.md).

## Cost

None.

## Test

The scene "a welcome can give a guest no other text than its own credential" in `clients/vectors.json`, which all three clients replay, and the cases of `clients/guests.json`. The scene failed with the client of `5362233a`. The finder's script holds.
