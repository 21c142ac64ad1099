# x-dead-edge: A wait for a dead edge counted as an overload

**Status:** fixed

## How it showed

A developer (a model) found that simulator seed 464 failed at `6ac8aa8d`, because a gateway cut a stream in a calm run.

## Cause

An edge died silently, and a gateway was then paused for 2.6 s. A gateway gives an edge up after 3 s of its own checks, so it kept those clients for over 5 s. Their streams waited for the link, which made them late.

## Fix

A gateway cuts no stream while that stream's edge is silent, and does not count as full for it. The wait still counts if the edge comes back.

## Test

`no_stream_is_cut_while_its_edge_is_silent` in `crates/gateway/tests/gateway/crowds/overload.rs`. Seed 464 passes at `6ac8aa8d` with just this rule added.

## Cost

The late clients of an edge that is so overloaded that it falls silent are cut only while it is heard.
