# promises-470: C3 was promised whatever the number of replicas, and beside a replaced node (W15)

**Status:** in the fault model

## How it showed

C3 says that a committed call outlives any one machine with its disk. The documents made four exceptions, which [the audit's list](../../testing/audit/promises.md) calls W15.

## Cause

- **One replica.** A call that is stored on one disk cannot outlive that disk. It does outlive a crash and a power cut.
- **A replaced node counts as a lost disk.** Replacing one node loses nothing, whether or not its old process comes back, so C3 holds. A call can be lost only if a second disk goes before the replacement has caught up, which makes two machines.
  The old process cannot be let in again: it and its replacement would have two votes under one id.
- **A shard may wait for a machine that is away.** That loses nothing either. A restarted replica cannot tell its disk from an older copy, so going on without the absent one could lose a call that only those two had.
- **Going back to release 0.1.** That release refuses a folder of format 4, so it can no longer damage one.

## Fix

Only the first is an exception to C3, and no fix is possible. C3's own row now says that it takes more than one replica to outlive a disk.

## Test

`a_call_outlives_the_disk_of_its_only_replica`, in `crates/node/tests/node/bad_disks.rs`, is expected to fail. `crates/node/tests/node/fencing.rs` has the tests of replaced nodes that come back.

## Cost

None.

## Review

An independent review agrees. No system can keep a call whose only disk is gone, and the other three exceptions lose no committed call with one machine.

A second review, by reading, agrees too, and separates the loss from a silent one. A shard whose only disk is emptied or damaged waits, and so does one whose rollback any peer reports (`the_only_replica_stops_when_peers_report_its_rollback_however_late`).
Only a rollback in place that no peer has heard of goes on in silence. That disk is the same in every byte as after a crash at the time of its snapshot, which must heal by itself.

## How it ended

The loss is in [the fault model](../../docs/operating/fault-models.md#disks), and [its two histories](../beyond-any-system.md) are written down. `zonedb found` and `zonedb status` say what one replica risks, which `found_and_status_say_what_one_replica_risks` checks.
