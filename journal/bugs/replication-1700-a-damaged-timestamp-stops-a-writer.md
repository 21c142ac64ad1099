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
