# replication-9: A busy zone on slowish disks was never repaired

**Status:** fixed

## How it showed

With syncs of 150 ms and 900 calls a second, a dead follower's replica was not rebuilt until the calls stopped.

## Cause

A follower counted as level only within 64 entries of the end of the writer's log, and a busy writer is further ahead than that by one sync.

## Fix

A follower is level if it is within 64 entries of the commit index, or if the oldest entry that it lacks is at most 500 ms old. Drains and handovers use the same test.

## Test

`a_busy_shard_on_slowish_disks_is_repaired` in `crates/node/tests/node/bad_disks.rs`.

## Cost

A handover may now begin with an heir that is up to 500 ms behind, and calls wait while it catches up.

## Review

An independent review reran the first case on real processes, and it held. It tried no variant.
