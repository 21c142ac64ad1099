# trades-3: A replica below its floor vouched for an empty one

**Status:** fixed

## How it showed

An independent tester (a model) rolled a disk back by five calls, let it hear the peer that had them, and then emptied that peer. Gold that was confirmed at 6 became 2.

## Cause

A replica called itself sound as soon as it had a floor. It also lowered that floor on the word of the emptied peer.

## Fix

A replica is sound only once its log reaches its floor, and each further inquiry obeys [the rule for a start](../no-disk-vouches.md). So the floor need not be stored.

## Test

`a_replica_below_its_floor_does_not_vouch_for_an_empty_one`, in `crates/node/tests/node/old_disks.rs`, and `it_finds_an_old_disk_that_vouches_for_an_empty_one` in the model of memberships.

## Cost

An empty replica waits until restarted ones have caught up.
