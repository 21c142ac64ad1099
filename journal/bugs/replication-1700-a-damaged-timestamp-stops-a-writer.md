# replication-1700: A damaged logical timestamp from another server stops a zone's writer

**Status:** fixed

## How it showed

The project's own test of damaged messages, `no_damaged_message_stops_a_decoder_or_a_node`, draws its damage at random. It failed in a full run of the tests, and then in 53 of about 1,650 runs, each time with an overflow in a writer.
No release had the bug, and only a server that has the cluster's secret can send such a message.

## Cause

Since the fix of queries-150, a node takes up any later reading of the logical clock, also from a gateway. A damaged reading could be the largest number there is, and the next transaction but one then had no timestamp left.

## Fix

A node ignores a reading of 2^63 microseconds or more, which no clock can reach.

## Test

`a_reading_that_no_clock_can_have_reached_is_ignored`, in `crates/node/src/stamp_clock.rs`, fails without the fix. The test of damaged messages is unchanged.

## Cost

None.

## Review

An independent review accepts the fix for the overflow. The latest reading that a node takes up leaves room for 2^63 more timestamps, so the logical clock can no longer bring a writer to one.
It does not make a damaged reading harmless, and the review found two limits. Each needs a server that has the cluster's secret and sends a wrong number.

- A reading just under 2^63 is taken up, and the clock then runs past the bound. In a trial on `StampClock`, a node that had heard 2^63 - 1 was ignored by another 50 ms later, and after a restart it ignored its own log and went by its wall clock.
  Each shard's timestamps still rise, and nothing stops. But the nodes' clocks never agree again, so zones that exchange no message lose their order, as in [queries-150](queries-150-access-ends-by-the-clocks.md). Any fixed bound has such an edge.
  A smaller damaged reading only puts all nodes' clocks ahead together.
- The timestamp of an envelope from another node does not pass through this clock. `Transaction::follow` adds 1 to it with no bound, so the largest number would still overflow there. That was found by reading the code, and the test of damaged messages sends only what a gateway can. It has since been fixed as [replication-2401](replication-2401-damaged-envelope-timestamp.md).
