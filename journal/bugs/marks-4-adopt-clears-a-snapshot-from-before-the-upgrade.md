# marks-4: `adopt` cleared a snapshot from before the upgrade

**Status:** fixed

## How it showed

An independent tester of the newest fixes (a model) put a disk back to a snapshot that release 0.3 had written, and emptied a second disk. The third node had heard of later states. The status called the folder "moved or copied", and adopting it lost 40 confirmed calls.

## Cause

A later version counted as proof of a rollback only if it had the folder's own *lineage*. Every other version was taken for that of a replacement, and the upgrade began a new lineage.

## Fix

The burden of proof is reversed, and lineages are gone. A disk that is doubted or adopted marks its versions as those of a *stand-in* until all its replicas are sound. Only such a version yields to `zonedb adopt`.
Any other later version of this release is a rollback, whether a restart made it or a replacement that has caught up. That also ends most of [replication-1046](replication-1046-replacing-two-machines-at-once.md).

A lineage was the highest byte of a count of seconds, so it would also have changed by itself after 194 days. The new ranges are 34 years apart.

## Test

`a_disk_from_before_the_upgrade_cannot_be_adopted`, in `crates/node/tests/node/old_disks.rs`.

## Cost

Release 0.3 does not mark a stand-in, so a later process of that release yields to `zonedb adopt`, as it did there. Refusing those too stopped shards for good ([stores-6](stores-6-adopt-is-void-after-an-old-replacement.md)).
