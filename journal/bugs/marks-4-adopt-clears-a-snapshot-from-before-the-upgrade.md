# marks-4: `adopt` cleared a snapshot from before the upgrade

**Status:** fixed

## How it showed

An independent tester of the newest fixes (a model) put a disk back to a snapshot that release 0.3 had written, and emptied a second disk. The third node had heard of later states. The status called the folder "moved or copied", and adopting it lost 40 confirmed calls.

## Cause

A later version counted as proof of a rollback only if it had the folder's own *lineage*. Every other version was taken for that of a replacement, and the upgrade began a new lineage.

## Fix

The burden of proof is reversed, and lineages are gone. A disk that is doubted or adopted marks its versions as those of a *stand-in* until all its replicas are sound. Only such a version yields to `zonedb adopt`.
Any other later version is a rollback, whether release 0.3 made it, or a restart, or a replacement that has caught up. That also ends most of [replication-1046](replication-1046-replacing-two-machines-at-once.md).

A lineage was the highest byte of a count of seconds, so it would also have changed by itself after 194 days. The new ranges are 34 years apart.

## Test

`a_disk_from_before_the_upgrade_cannot_be_adopted`, in `crates/node/tests/node/old_disks.rs`.

## Cost

Release 0.3 does not mark a stand-in. If a replacement has taken part in any shard under that release, this one refuses to adopt the former folder, which then takes a restore from the folders.
