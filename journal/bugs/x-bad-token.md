# x-bad-token: A token of another query once got no reset

**Status:** fixed

## How it showed

A reviewer of the repository and its history (a model) listed it. The short audit once saw no `BadToken` reset for a token of another query. A fault of its forger would explain that, but the record does not show it.

The promises concerned: S7.

## Fix

The cause of that one run was never found. A token goes on for a query only if its keyed fingerprint matches, so the only way that we know to get no `BadToken` for another query was its checksum.
That tells a query which the game has redefined from one which the client has changed, and it had 32 bits and no key. A client that found a collision got a fresh snapshot of the query in place of the reset.
The checksum is now a SipHash of 64 bits under a key of its own.

## Test

None shows the collision. The audit's forger and the gateway's tests of tokens cover the resets.

## Cost

Four more bytes for each query in a seal, and one more hash of its arguments when a seal is made, which is about once a second.
