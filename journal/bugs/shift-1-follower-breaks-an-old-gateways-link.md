# shift-1: A follower sent a gateway of release 0.3 a reply that it could not decode

**Status:** fixed

## How it showed

An independent tester of the operator's tools (a model) stopped some zones during an upgrade, while their players sent calls again. The old gateway dropped its links about 370 times, and calls to healthy zones waited for up to 6 s.

## Cause

The fix of [x-sweep-c8](x-sweep-c8.md) added a mark for an answer that a follower repeats, and sent it at every cluster version.

## Fix

The mark is sent only from cluster version 2 on. By the tester's reading, the other new variants are gated.

## Test

`resends::a_follower_repeats_an_answer_in_a_form_that_every_gateway_of_its_cluster_can_decode`, in the node's tests.

## Cost

Until an upgrade is finalized, a gateway takes a repeated answer for a sign that the zone works, so it may refuse that row's next calls late.
