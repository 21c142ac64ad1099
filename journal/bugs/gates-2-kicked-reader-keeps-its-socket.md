# gates-2: A kicked player's connection stays open for as long as it reads

**Status:** fixed

## How it showed

An independent tester of the fixes of edges and sign-in (a model) found it on real processes. A player that was reading a snapshot of 20 MB slowly still had its socket 40 s after a kick.

## Cause

The fix of [stress-4](stress-4-redirect-cuts-a-slow-clients-frame.md) gave every closing socket more time while it read.

## Fix

A socket that is dismissed gets five seconds and no more.

## Test

`a_kicked_players_socket_is_cut_although_it_still_reads` in the server's `sockets`.

## Cost

Such a client may lose its connection before it has read the reason.
