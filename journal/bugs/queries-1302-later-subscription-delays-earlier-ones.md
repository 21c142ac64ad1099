# queries-1302: A new subscription makes earlier ones wait for later gifts

**Status:** fixed

## How it showed

An independent tester of the fix of [queries-530](queries-530-snapshot-lacks-gift-on-its-way.md) found it on real processes, with 400 ms of delay from Bob's home to his zone. Ann gave Bob an item ten times a second, and subscribed once to his bag.
Five times a second she replaced a subscription to her own row. She got no snapshot in 15 s, where the bag's took 0.4 s without those subscriptions. That fix caused it.

## Cause

A stream kept one record of how far its client had been answered when it asked for a snapshot, and every subscription overwrote it. So the bag's snapshot had ever later gifts to wait for.

## Fix

Each subscription keeps that record until it has had its snapshot, and waits only for the gifts to its own owners up to there (`check_gifts` in `crates/gateway/src/stream/sources.rs`).

New subscriptions also shared one frame, so a client that kept giving to an owner and subscribing to its rows got no snapshot until it paused. A draft now leaves out the snapshots that wait for a gift, and sends the others.

## Test

`a_later_subscription_makes_no_earlier_one_wait_for_later_gifts` in `crates/gateway/tests/gateway/own_writes.rs`.

On real processes, the bag's snapshot now comes after 0.5 s.

`a_subscription_gets_its_snapshot_while_its_client_keeps_giving_and_subscribing_to_that_owner`, in the same file, is the test of the second part.

## Cost

A subscription that waits for its snapshot keeps a position for each zone that has answered its client. Those that were made between the same two answers share one copy.

## Review

An independent tester ran overlapping subscriptions through separate edges and 22 kills. None of about 13,100 snapshots lacked a gift.
