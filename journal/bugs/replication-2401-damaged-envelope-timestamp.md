# replication-2401: A damaged timestamp in an envelope or an acknowledgement overflowed in a zone's writer

**Status:** fixed

## How it showed

The review of [replication-1700](replication-1700-a-damaged-timestamp-stops-a-writer.md) found it by reading, and a test confirmed it. A build that checks for overflow stopped. A release build does not check, so there a shard's timestamps would have wrapped round and gone back.
Only a server that has the cluster's secret can send such a message.

## Cause

A transaction that takes an envelope or an acknowledgement gets a later logical timestamp than that has, and the largest number has none after it.

## Fix

A writer drops an envelope or an acknowledgement whose timestamp is over 3 × 2^62, and an envelope whose sender's version of the shared tables has such a timestamp. The sender repeats the envelope, as after a lost packet.
The bound is above the 2^63 of replication-1700, so that no timestamp which follows an accepted reading of the clock is refused.

This ends the overflow, and does not make a server that sends wrong numbers harmless. A wrong timestamp just under the bound is taken up, and other zones then drop that zone's envelopes. Any fixed bound has such an edge.
Timestamps in replicated logs and in copies of the shared tables are not checked against the bound.

## Test

`an_envelope_or_an_acknowledgement_with_an_impossible_timestamp_is_dropped`, in `crates/shard/tests/shard/mending.rs`, fails with an overflow without the fix. The case was not run on real processes.

## Cost

None.

## Review

An independent tester read the fix, and did not attack it directly. The tester's six soak tests on real processes, with kills, pauses, backups and restores, all held.
