# Several providers, proxies, phones and orchestrators

Each of these stopped a launch that followed the manual. None of the options that lost was built.

## Several providers

A gateway had one key set, one list of audiences and one claim of roles. Simply repeating `--jwt-key-set` is not enough: `--jwt-issuer` overrode what a provider names, so with two listed issuers either provider could sign for the other's users.
Each provider therefore has rules of its own. Repeated key sets still share the flags, but the list of issuers then only narrows what each document names, and a key set that names no issuer is refused among several.

A token's unverified `iss` chooses whose keys to try. To try all would have been as safe, but an unknown key would then make the gateway fetch every provider's keys, and one silent provider would turn every refusal into *try again*.
A provider's table gives no roles unless it names a claim, since a store's or a social provider's `roles` was never meant for the game.

## Proxies

Only `X-Forwarded-For` and `X-Forwarded-Proto` are read. To read `Forwarded` too looks complete, but a proxy that writes one passes the other on from the client.
The limits on an address apply before the request is read, when only the proxy's is known. So a trusted proxy has none, and its client is admitted a second time. Trusting all private addresses by default lost, because NAT in front of a cluster makes every player's address private.

## The TypeScript client

An asynchronous storage first suggested making all storage asynchronous. That would let another tab come between a read and its write, and would tell the application of a renewed credential before `localStorage` had it. So each step goes on at once unless it is given a promise.
Without `TextDecoder` the client uses the language's decoder for URIs, and has no UTF-8 code of its own. A device with nowhere to keep a guest is now an error, and Node is not, since bots rely on being new guests.

The first test of a worker served its script by intercepting the request, and could not connect. Served by the gateway it can. We suppose that Chromium counted the intercepted script as a public one, which may not reach loopback.

## Kubernetes

A node could have called itself ready before it has a majority, which would let a StatefulSet start in order. But a disruption budget would then count a node that is cut off as healthy. The manifests use `Parallel` instead, and `OnDelete`, because even a ready node may still be catching up.

## Thousands in an integer

`2,500` in an integer column cannot be 2.5, but a wrong 2.5 should be an error and not 2500. It is read only if another number shows the decimal mark, or if commas separate the cells. `2.500` in such a file stays refused.
