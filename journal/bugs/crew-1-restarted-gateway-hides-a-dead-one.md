# crew-1: Restarting a live gateway hid a dead one from the check

**Status:** fixed

## How it showed

An independent tester of the operator's tools (a model) found it on real processes. With one of two gateways dead, `status --check` passed once the other had been restarted.

## Cause

The new process was counted twice: for the dead gateway when it arrived, and then for its predecessor. The fix of ops-14 had allowed that.

## Fix

A process that arrives at a listed URL replaces only gateways of that URL. [A count of processes](knots-1-check-misses-a-dead-gateway.md) has since replaced that rule.

## Test

`a_gateway_that_restarts_at_its_url_replaces_no_other`, in `crates/node/src/gateway_roster.rs`.

## Cost

None.
