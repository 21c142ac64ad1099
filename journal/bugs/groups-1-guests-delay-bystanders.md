# groups-1: With groups, guests delay bystanders by over a third of their own delay

**Status:** open

## How it showed

When groups came, the test of guests who together overload a gateway was moved to a slower machine. An independent tester (a model) found that this hid a narrow miss: on the original machine, bystanders wait 85.5 ms against a bound of 83.6.

## Cause

It has not been traced. The bound is a third of the guests' delay, so it may only be that groups shorten theirs.

## Test

`guests_in_groups_that_just_overload_a_gateway_cannot_make_others_late` in `crates/gateway/tests/gateway/crowds.rs` has the original load, and is expected to fail.
