# x-witnessed-clone: A clone used a witnessed stop, and calls were lost

**Status:** fixed

## How it showed

A reviewer of [witnessed stops](../witnessed-stops.md#review) started a clone from the snapshot of such a stop, while the original was frozen in its start. The witness's disk then went back in place, and confirmed calls were lost.

## Cause

The clone went on without the third voter, so only the witness knew of it.

## Fix

[Witnessed stops are gone](../no-disk-vouches.md#witnessed-stops-are-gone). A clone must hear every voter, and each then ignores the original. A clone and a rollback that overlap are still two unnoticed disks, which [the fault model](../../docs/operating/fault-models.md#disks) lists.

## Test

`a_restart_waits_for_a_voter_that_is_away_and_not_yet_demoted`, in `crates/node/tests/node/old_disks.rs`.

## Cost

In release 0.4, an orderly restart beside a machine that was away stopped their shards, unless `zonedb stop-waiting` had named that machine. It is now [demoted](../healing.md) first.

No safe form of a witnessed stop is known. With C away, a starting A and its witness B have the same input in these histories:

- A stops in order before B. B crashes, and both start.
- A stops in order before B. A clone of A starts, and commits with B. B's disk then goes back to before that, and the original A starts.

A stop would count twice in the second. Naming C first works because it is the operator's word that no disk goes back. That history has two unnoticed disks, so a demotion need not exclude it.
