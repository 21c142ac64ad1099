# replication-2: A passing read error made a node cut its own log short

**Status:** fixed

## How it showed

After a hiccup of the storage under all three nodes, a count of 120 committed calls went back to between 4 and 19.

## Cause

raft-engine took any error in the newest file for its torn end.

## Fix

`disk/tail.rs` decides where the file ends from one successful read of it, and raft-engine may cut nothing. Our copy of raft-engine returns the error, and a failed read is final, as a failed write is. A reopening also requires every byte that this process has synced.

## Test

The sweeps `loses_nothing_to_a_failed_read`, in `crates/storage/src/fault_tests`.

## Cost

None.

## Review

An independent review made reads fail, be interrupted or come back short on all three real nodes at once, together with syncs and `stat`, while their logs were being purged. In 10 rounds, with about 290 failed calls and five kills of every node, no count went back and nothing was taken for damage.
