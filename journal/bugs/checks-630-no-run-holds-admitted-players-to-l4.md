# checks-630: No simulated run held an admitted player's move between gateways to L4

**Status:** fixed

## How it showed

By reading. In a game with `onAdmit`, the check of L4 excuses a gateway that has been known to every node for under 55 s. No storm lasted for over 36 s, so the excuse applied throughout every storm.

## Cause

The fix of [edges-540](edges-540-edge-replays-an-admission.md) raised that time from 3 s, and the runs stayed as short as they were.

## Fix

`--focus long-kicks` makes storms of 120 s. Clients move between gateways that stay up, while the players' shards lose their writers.

## Test

`admitted_players_keep_their_connections_at_gateways_that_have_long_been_known` and `it_finds_a_move_that_waits_for_the_players_shard` in `testing/sim/tests/seeds.rs`. The planted bug `IgnoreEarlierAdmission` shows in 4 of the first 20 seeds.

## Cost

None.

## Review

An independent review ran 40 new seeds of this focus, which pass, and found no check weakened.
