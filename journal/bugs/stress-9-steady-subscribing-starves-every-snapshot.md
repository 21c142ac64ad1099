# stress-9: A client that keeps subscribing gets no snapshot until it stops

**Status:** fixed

## How it showed

An independent tester of gateways and edges under stress (a model) subscribed by key 20 times a second, on disks that took 60 ms to sync. None of about 157 subscriptions got a snapshot in 8 s, and no `Stalled` came.

## Cause

No snapshot was made until every search of every starting query had ended, and each new subscription began a search before that. It also made an earlier subscription search again for a row that both followed.

## Fix

A search now serves the subscriptions that came before it was sent. Those whose rows have been found become due together, and later ones do not join them, since each may need a later closing or a wider mirror.

Our first version decided for each query alone. Four large subscriptions that had come together then got no last snapshot within an older test's limit. So those wait for each other's searches, until the stream is stalled.

## Test

`a_client_that_keeps_subscribing_gets_its_snapshots_meanwhile` in the gateway's `cuts`.

## Cost

A subscription that comes while others are due waits for their frame.
