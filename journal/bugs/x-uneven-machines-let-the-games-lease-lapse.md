# x-uneven-machines: New subscriptions waited in a healthy cluster that has most nodes on one machine

**Status:** fixed

## How it showed

An independent tester of the fixes (a model) ran 20 nodes on one machine and one on each of two others. With no fault, 4 of 24 calls of unknown names were answered `unavailable` after a second. By reading, new snapshots waited for up to 2 s. It came with the fix of [surge-2](surge-2-paused-gateway-serves-unmigrated-rows.md).

## Cause

It takes checkups of two machines within half a second to renew a gateway's lease on its game. Checkups go to the nodes in turn, so one machine had 20 turns in a row.

## Fix

If a round's checkup goes to the same machine as the one before, a node of another machine is sent one too.
To take the machines in turn instead would have left the large machine's nodes unchecked for longer, and a gateway needs the word of each to call itself stranded.

## Test

`the_lease_on_the_game_never_lapses_although_most_nodes_are_on_one_machine` in `crates/gateway/src/cluster.rs`. In one more run of the tester's script, all 24 calls got their proper refusal.

## Cost

A gateway's thread sends up to ten more small messages a second.
