# x-stalls-in-calm-play: Streams were told of stalls by quiet, healthy zones

**Status:** partly fixed
**Class:** other broken promise

## How it showed

[On separate machines](../speed-on-machines.md), 110 to 742 streams were told of a stall in runs without faults, where release 0.5 told 0 to 6. A developer (a model) found one cause by reading, and showed it with the gateway's core.

## Cause

A gateway thread has one request for a closing under way for each zone. A stream that wants a later stamp meanwhile asks again at its next turn. The zone was timed for that later stamp all the same.
In release 0.5 the stream always did ask again. Since [closings are asked for only when they are needed](../needless-closings.md), the first is often enough. A quiet zone then never reached the later stamp, and counted as late within two seconds.
Its feed went to a follower for ten seconds, and the next stream that needed a closing there was told of a stall at once. A longer round trip lets more requests overlap.

## Fix

A zone is timed only for a stamp that it has been asked for, or is about to be.

## Test

`a_zone_is_not_late_for_a_stamp_that_it_was_never_asked_for`, in the gateway's `cuts`, was seen to fail without the fix.

## What is left

That cause needs a zone that commits nothing for a second, and the zones of those runs were busy. So it probably explains few of their stalls.

- A later run on 90 machines kept metrics every five seconds. Its only stalls in 40 calm seconds were 73 streams on three gateways at one moment, and those seem true. Three nodes of one starved machine had just become writers, and their commits took up to 0.46 s on average.
- The earlier runs with many stalls mostly had the worse hosts, but one with 165 did not.
- On one machine we ran 4,000 or 5,000 players with pauses of 0.45 s, with a starved gateway and node, and with 40 ms more to the nodes. After the warm-ups, the code before this fix told 0, 0 and 1 streams of a stall, and release 0.5 none. Its slowest views were longer each time: 1.0, 1.2 and 4.8 s against 0.9, 0.8 and 4.5.
- One guess is untested. A thread now has four snapshots under way from all nodes together, so two slow nodes of one machine can hold up the mirrors of every other.

## Cost

None.
