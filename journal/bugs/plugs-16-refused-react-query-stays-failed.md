# plugs-16: A refused `useQuery` stayed failed after the player changed

**Status:** fixed

## How it showed

An independent tester of clients and game code (a model) suspected it from reading. A query that had failed as `forbidden`, `unauthorized` or `unknown_name` stayed so for as long as its component was mounted.

## Cause

The hook tried again only after errors that pass with time.

## Fix

After any other error it tries again once at each change of player, publish and reconnect.

## Test

"React asks again for a refused query", in `clients/typescript/test/truth.test.ts`.

## Cost

One more request for each failed query at each of those events.
