# ember-5: A disk that is slow, and not hung, still prevents a demotion

**Status:** open
**Class:** hang or crash

## How it showed

It was found on real processes by an independent tester of healing (a model). One node's syncs took 1.5 s, another died, and the third was restarted in order ten seconds later. All 16 zones stayed stopped, also once the disk was quick again, in 3 runs of 3 and in release 0.5. It is the rest of [quorum-4](quorum-4-slow-node-prevents-demotion.md).

## Cause

By reading: `can_do_without_absent` asks `Writes::is_blocked`, which is also true while the oldest write has waited 1.2 s. A write waits behind the one before it, so that happens from syncs of about 0.6 s on.

## A fix to try

Refuse a demotion only beside `Disk::Full` or `Disk::Hung`, as the manual says. A peer's header has one flag for all three states, which consensus also reads, so the writer needs another way to tell them apart. At such a pace a demotion can also outlast a stop's 3 s. No fix has been tried, for lack of time.

## Test

[`ember/5_slow_disk_prevents_demotion.py`](../../testing/known-bugs/ember/5_slow_disk_prevents_demotion.py) is expected to fail. It rests on timing: it held in a developer's three runs on a busy machine, of which one was before the fix for [ember-1](ember-1-short-stall-ends-a-stop.md).
Since that fix a stop waits through a passing block of another node's disk, but the writer's rule is unchanged.
