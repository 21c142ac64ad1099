# crowd-1: A crowd is refused calls that one sweep would carry

**Status:** open

## How it showed

An independent tester (a model) found it in the gateway's rig, with 300 crowd players who step every 400 ms beside 400 bystanders, on a slow machine. A quarter of the crowd's calls are refused for as long as that load lasts.
Without [lines for crowds](../dense-crowds.md), none is refused, and everybody's frames are up to 0.73 s late. With them, the bystanders' are 0.69 s late, so they gain next to nothing.

## Cause

A crowd's weight is fixed, or eight times that while it is starved. Neither follows what its frames cost, and a client whose frames are a second late earns few calls.

## Fix

There is none yet. A starved crowd could go back into its bystanders' sweep until it makes many calls.

## Test

`a_crowd_is_not_refused_calls_that_its_gateway_could_carry`, in `crates/gateway/tests/gateway/bystanders.rs`, is expected to fail.
