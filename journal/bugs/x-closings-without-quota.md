# x-closings-without-quota: One guest could make 64 zones commit 30 times a second each

**Status:** fixed

## How it showed

A developer (a model) measured it on real processes. One client watched 64 quiet zones while it talked in one. Another of those zones then made 29 closings a second.

## Cause

Closings were limited for each zone, and not for each stream.

## Fix

A stream rests for 4 ms for each zone that it has wanted closed, and at most for 250 ms. So a guest's connection that watches 64 zones causes about 250 closings a second.
The closings that a snapshot or a joining zone needs are not delayed.

## Test

`a_stream_of_many_quiet_zones_closes_them_only_a_few_times_a_second` in the gateway's `cuts`.

## Cost

A stream of more than six quiet zones can see its changes later, by up to 250 ms.
