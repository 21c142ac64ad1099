# queries-843: All of a client's subscriptions stand still if it is reset while a new one waits for a stopped zone

**Status:** fixed

## How it showed

An independent tester of the fixes to streams found it on real processes. A player's new subscription was waiting for a stopped zone when a publish redefined its view of a healthy one. The view got neither its reset nor any change until the stopped zone was back.
This breaks L3. The second fix of [queries-16](queries-16-snapshot-lacks-own-move.md) caused it.

## Cause

The frame of a reset had the snapshot of every subscription. It went without a stopped zone only if the client had asked for none of them.

## Fix

Once such a stream is stalled, the subscriptions that the client has asked for are set aside, and start again after the reset's frame (`put_reset_first` in `stream/sources.rs`).
The snapshot of a redefined query also no longer waits for the client's gifts.

## Test

`a_new_subscription_that_waits_for_a_stopped_zone_does_not_hold_up_a_reset` in `crates/gateway/tests/gateway/own_writes.rs`.

## Cost

Such a reset comes about 2 s late.

## Review

An independent tester reran the script that first showed the bug on real processes, and it held. So did nine scenes of a reset beside a waiting subscription.
