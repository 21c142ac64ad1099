# ember-5: A disk that is slow, and not hung, still prevents a demotion

**Status:** fixed
**Class:** hang or crash

## How it showed

It was found on real processes by an independent tester of healing (a model). One node's syncs took 1.5 s, another died, and the third was restarted in order ten seconds later. All 16 zones stayed stopped, also once the disk was quick again, in 3 runs of 3 and in release 0.5. It is the rest of [quorum-4](quorum-4-slow-node-prevents-demotion.md).

## Cause

`can_do_without_absent` asked `Writes::is_blocked`, which is also true while the oldest write has waited 1.2 s. A write waits behind the one before it, so that happens from syncs of about 0.6 s on.

## Fix

A demotion is refused only beside a disk that has *halted*: one that is blocked, and has not shown that it still stores. A node's own disk shows that by its last slow write. A peer's shows it when its version rises while it is blocked.
Every header already has that version, and a full or hung disk does not raise it. So the protocol is unchanged, and the fix works beside release 0.5. A stop also [allows for the slow syncs](ember-3-far-node-leaves-zones-stopped.md).

We first meant to go by the header's time of a sync. But a disk that has just hung reports the same times as a slow one for 5 s, which is just when a dead machine is demoted.

## Cost

A slow disk that then hangs or fills counts as slow for up to 5 s more. A demotion that is proposed in that time commits only once the disk works again.

## Test

`a_node_restarts_beside_a_dead_machine_and_a_very_slow_disk` in `crates/node/tests/node/healing.rs` failed without the fix. `nobody_is_demoted_beside_a_disk_that_has_hung` guards the other side. The finder's script holds (one run).
