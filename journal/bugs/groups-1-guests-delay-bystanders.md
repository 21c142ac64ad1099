# groups-1: With groups, guests delay bystanders by over a third of their own delay

**Status:** fixed

## How it showed

When groups came, the test of guests who together overload a gateway was moved to a slower machine. An independent tester (a model) found that this hid a narrow miss: on the original machine, bystanders wait 85.5 ms against a bound of 83.6.

## Cause

The bystanders had all the time that they asked for. They waited for a tick and for one of the guests' lanes, and the tick was the thread's, which 490 guests had made 62 ms long.

## Fix

Guests no longer lengthen the tick of signed-in players beyond 33 ms.

## Test

`guests_in_groups_that_just_overload_a_gateway_cannot_make_others_late` in `crates/gateway/tests/gateway/crowds.rs` has the original load.
