# edges-461: A client that resumes in a quiet world can be told for good that the shared shard is stalled

**Status:** fixed

## How it showed

In one of 12 short runs of the record check, a client had no connection or was stalled on the shared shard long after the last fault. The record was not kept. The case below gives the same symptom.

## Cause

The client came to a gateway whose mirror of the shared shard lacked its table, and waited for a wider one. That came with the same head, so the stream counted as up to date and had no turn in which to find that the wait was over. Hand-overs in small worlds (edges-8) made this likelier.

## Fix

A connection that is waiting for a shard has its turn even if its stream is up to date.

## Test

`a_client_that_came_while_the_shared_mirror_lacked_its_table_is_not_left_stalled_in_a_quiet_world` in `crates/gateway/tests/gateway/rebalancing.rs`.

## Cost

None.
