# trails-8: Rebalancing stops guests for good if `guest-url` has only the public address

**Status:** fixed

**Class:** other broken promise

Found by an independent tester who followed earlier testers' leads (a model).

## How it showed

A busy edge moved four playing guests to another edge's own URL, and all four stopped as `Forbidden`.

## Cause

The challenge named the URL that the client had dialled, which the world did not list.

## Fix

The challenge names the URL of the application's list by which the client has come. A server there could have forwarded the connection anyway, so following its redirect gives it nothing. Letting the gateways accept the URLs that edges report would have let one edge that is taken over name any.

## Cost

The libraries of 0.5 still name the dialled URL, so the edges' URLs must be listed for them.

## Test

The scene "a guest that is redirected names the address by which it has come" in `clients/vectors.json`, and two rows of `clients/typescript/test/travels.test.ts`. That failed with the client and the servers of `5362233a`. The finder's script holds.
