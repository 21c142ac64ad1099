# bolts-1: Gateways that shared a URL were never missed

**Status:** fixed

## How it showed

An independent tester of recent fixes (a model) found it on real processes. Three gateways had their load balancer's `--url`. Two were killed, and `status --check` passed 20 s later.

## Cause

The fix of ops-14 assumed that only one process serves a URL, so the survivor succeeded both.

## Fix

Nodes [count processes](knots-1-check-misses-a-dead-gateway.md), whatever their URLs.

## Test

`gateways_that_share_a_url_are_each_missed`, in `crates/node/src/gateway_roster.rs`.

## Cost

A gateway whose URL another still serves is missed only once it has left the map, which takes 10 s. A node that does not hear its replacement counts that after 30 s.
