# crowd-1: A crowd is refused calls that one sweep would carry

**Status:** fixed

## How it showed

An independent tester (a model) found it in the gateway's rig, with 300 crowd players who step every 400 ms beside 400 bystanders, on a slow machine. A quarter of the crowd's calls are refused for as long as that load lasts.
Without [lines for crowds](../dense-crowds.md), none is refused, and everybody's frames are up to 0.73 s late. With them, the bystanders' are 0.69 s late, so they gain next to nothing.

## Cause

A crowd's weight was fixed, or eight times that while it was starved. Neither followed what its frames cost, and a client whose frames are a second late earns few calls.

## Fix

A weight [grows with the wait of its lines](../overloaded-threads.md), unless the crowd asks for more than ordinary players do. No call is then refused. The crowd waits up to 1.08 s, and its bystanders 0.73 s.

## Test

`a_crowd_is_not_refused_calls_that_its_gateway_could_carry`, in `crates/gateway/tests/gateway/bystanders.rs`.
