# peak-1: After a power cut of nodes and gateways, a busy world does not come back

**Status:** fixed

**Class:** hang or crash

## How it showed

An independent tester of faults at full size (a model) cut the power of all nodes and gateways for 10 s. Of 400,000 players, 304,370 were still stuck after a minute without load.
The gateways took in 3,900 MB a second, against 200 before, and finished fewer snapshots. The tester's script showed the same on one machine, with 3,000 players.

## Cause

1. The map named only dead gateways, so every new thread kept clients from the whole world, and asked for nearly every zone.
2. Snapshots were limited for each node, and not for the thread, so its input fell seconds behind.
3. A feed was given up after 1.5 s without news. Its half-received snapshot was dropped and asked for again, while the old one still filled the link.
4. The directory gave the world to the first gateways that it heard, took the loading ones for slow, and moved their zones again.

## Fix

[Recovery without a storm](../recovery.md) has the rules, the options that lost and the costs. The main cost is that streams wait for the directory, for 20 s at most, if every gateway has just restarted.

## Test

- In the gateway: `few_snapshots_are_under_way_at_a_time_and_one_node_holds_up_no_other`, `snapshots_that_are_long_on_the_way_are_begun_only_once`, `snapshots_that_nobody_wants_any_more_are_not_begun` and the module `first_plan`.
- In the directory: the module `succession`.

These tests were not seen to fail without the fix.

A copy of the tester's script also reads `zonedb_gateway_pictures_begun_total`. With the first rules it held, with 1.34 snapshots begun for each mirror that was kept, against about 30 before. The host's 32 cores had a load of 160.
**With the final rules it has not been seen to hold.** It failed at loads of 190 and 685, with 6.5 and 4.4 snapshots for each mirror, and could not set its scene at 765. Hundreds of feeds a second were reopened, and in the run whose logs were read the nodes kept losing each other.
So the host may be the cause, but that was not shown. A node that seems silent still costs its snapshots under way.
On [separate machines](../recovery-at-scale.md), 200,000 players were back 25 s after the power.
