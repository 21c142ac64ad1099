# peak-2: The documented rolling restart piles players on a few gateways, and calls fail

**Status:** fixed

**Class:** other broken promise

## How it showed

An independent tester of faults at full size (a model) restarted gateways one at a time, and waited for `zonedb status --check` after each, as the manual says. With 400,000 players, 10.6% of calls failed and 15,203 streams were reset.

## Cause

The check was content once half of the gateways ran, but the directory takes over 20 s to fill a new one. So gateways were emptied faster than they were filled.
The half-empty ones were then the idlest third, by which the directory judged whether players were at play, and it cut the regions afresh at peak. The first stop also began the storm of [peak-1](peak-1-world-does-not-return-from-a-power-cut.md).

## Fix

- The check `shares` asks the directory's writer, which alone knows whether a gateway is empty because it is new or because it is slow. The check fails while a gateway is new, has under 85% of what is planned for it, or has just stopped. An idle world passes.
- A restarted gateway inherits the region of the stopped one, whose standbys serve for up to 10 s meanwhile. Before, the region was shared out, and borders were shifted again to fill the new gateway.
  In the directory's model of 400,000 players, a roll of six gateways of 22 took 0.90 moves a player without this rule and 0.58 with it. The mean player had frames over a second late for 2.0 or 1.0 s.
- Standbys that have a lost gateway's clients keep them. The loss made the directory group zones differently, which moved two in five of those clients again at once. With both rules the model has 0.60 moves and 0.75 s.
- Whether players are at play goes by the mean thread.
- A new gateway gets a whole share after its half, unless it is strained or lags. A new writer of the directory no longer takes it for a slow one.
- The Kubernetes Deployment replaces one gateway a minute. `/ready` cannot wait for the share, since edges use only ready gateways.

A prototype compared each gateway's clients with the mean, in the command. A gateway that was emptied on purpose would have failed that for good.

## Cost

A roll under load takes about 20 s a gateway, and a minute on Kubernetes. A gateway that is stopped for good leaves its standbys without relief for 10 s. The status takes one more round trip.
The order `CheckShares` is new. It goes only to a node of release 0.6, at any cluster version. While release 0.5 writes the directory the check passes as before, and the manual says what to do.

## Test

The directory's module `restarts`.
Those tests were not seen to fail without the fix.

The tester's script, with a load of 180 s, gave no verdict, since calls failed on the busy host before any restart. In that run no gateway had over 1,900 of 7,200 players in the samples that were read, against about half before.
With 200,000 players, before restarted gateways inherited their regions, a roll still reset 14 streams. See [the run](../recovery.md#with-200000-players).
