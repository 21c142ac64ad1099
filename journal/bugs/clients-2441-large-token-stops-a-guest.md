# clients-2441: A client with over 32 subscriptions stopped when its player became a guest

**Status:** fixed

## How it showed

An independent tester suspected it from reading. With real processes, a TypeScript client with a JWT and 40 subscriptions reconnected with a guest's credential.
Both at a gateway and through an edge it was told `Protocol`, and stopped with no results. Its subscriptions did not fail, because they had once been ready. It stayed so until the application put it online again.

## Cause

The client learns only from the `Welcome` that its player has changed, so its `Hello` has the last player's token. A guest may have 32 subscriptions, and a gateway refuses a token with more as `Protocol`, which a client takes for final.

## Fix

A `Protocol` is not final if the `Hello` had a token, no frame has come, and the client has since dropped that token. The client connects again without a token, so a second `Protocol` is final.
In the same case, 32 subscriptions now have results and the other eight fail.

## Test

In `clients/vectors.json`, which all three clients replay: "a client goes on if the last player's token is refused". Each client failed it without the fix.

## Cost

One more connection in that case. The servers are unchanged, so older client libraries still stop.

## Review

An independent tester ran 72 clients with 40 subscriptions each and alternating credentials, and none looped or stopped.
