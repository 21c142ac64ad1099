# x-stalls-in-calm-play: Streams were told of stalls by quiet, healthy zones

**Status:** fixed
**Class:** other broken promise

## How it showed

[On separate machines](../speed-on-machines.md), 110 to 742 streams were told of a stall in runs without faults, where release 0.5 told 0 to 6. A developer (a model) found a cause by reading, and showed it with the gateway's core.

## Cause

A gateway thread has one request for a closing under way for each zone. A stream that wants a later stamp meanwhile asks again at its next turn. The zone was timed for that later stamp all the same.
In release 0.5 the stream always did ask again. Since [closings are asked for only when they are needed](../needless-closings.md), the first is often enough. A quiet zone then never reached the later stamp, and counted as late within two seconds.
Its feed went to a follower for ten seconds, and the next stream that needed a closing there was told of a stall at once. A longer round trip lets more requests overlap, which fits the runs with the hub's beat.

## Fix

A zone is timed only for a stamp that it has been asked for, or is about to be.

## Test

`a_zone_is_not_late_for_a_stamp_that_it_was_never_asked_for`, in the gateway's `cuts`, was seen to fail without the fix. The runs on separate machines have not been repeated, so they may have had a second cause.

## Cost

None.
