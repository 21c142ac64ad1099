# sockets-7: Two first connects with an asynchronous store lose a guest

**Status:** fixed

**Class:** lost data

Found by an independent tester of the clients and the front door (a model).

## How it showed

An app that wrapped its store anew for each `connect`, and connected twice at its first launch, had two guests on 20 devices of 20. Its next launch had only one.

## Cause

Turns were kept by the identity of the storage object, and `keep` did not look again before it wrote.

## Fix

All storages of a program share one turn, also between the two builds, and a Web Lock is taken wherever there is one. Within the turn a new guest looks again, and gives way to one that has appeared. C# takes one lock for all storages too.

## Cost

Writes to asynchronous storages of one program no longer overlap.

## Test

"clients that wrap one slow store anew and connect together are one guest" in `clients/typescript/test/travels.test.ts`. That failed with the client and the servers of `5362233a`. The finder's script holds.
