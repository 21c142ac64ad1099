# reports-2: A bucket that reaches its quota can never be pruned

**Status:** open
**Class:** hang or crash

## How it showed

An independent tester of backups (a model) found it on real processes. At a bucket's quota, neither an agent with a shorter `--keep` nor `prune --delete` deleted anything, and the backup stood. A real MinIO did the same.

## Cause

`has_no_room` knows only status 507, and MinIO answers 400. The pruning gives up when it cannot first write its record.

## A fix to try

Let `prune --delete` delete first whenever the store refuses the record, and count any error that names a quota as full.

## Test

[`reports/2_a_bucket_at_its_quota_can_never_be_pruned.py`](../../testing/known-bugs/reports/2_a_bucket_at_its_quota_can_never_be_pruned.py) is expected to fail.
