# sockets-3: A new guest in the queue of logins blocks every other `connect` of its device

**Status:** fixed

**Class:** hang or crash

Found by an independent tester of the clients and the front door (a model).

## How it showed

While one new guest waited at a full world, `connect` to an empty world was still pending after 25 s.

## Cause

The lock that keeps two tabs from making two guests was held from before the first hello until the guest was stored.

## Fix

The lock is held only while the guest is stored. The long hold had also given a write to `localStorage` the time to reach other tabs. A tab that has written now holds a second lock for two seconds, whose name has the length of its text, and the next tab waits until it sees that much.

## Cost

Two first tabs each take a place in the queue, and the later one queues again as the other's guest. A page with several synchronous storages may wait up to two seconds for a second new guest.

## Test

"a new guest that waits for one world holds up no other" in `clients/typescript/test/travels.test.ts`. That failed with the client and the servers of `5362233a`. The finder's script holds.
