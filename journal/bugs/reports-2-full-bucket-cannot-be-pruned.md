# reports-2: A bucket that reaches its quota can never be pruned

**Status:** fixed
**Class:** hang or crash

## How it showed

An independent tester of backups (a model) found it on real processes. At a bucket's quota, neither an agent with a shorter `--keep` nor `prune --delete` deleted anything, and the backup stood. A real MinIO did the same.

## Cause

`has_no_room` knew only status 507, and MinIO answers 400. The pruning gave up when it cannot first write its record.

## Fix

An answer whose code or message names a quota or a storage cap counts as full, unless its status is 429 or 503. The rest of the error is not searched, since it has the object's name.
To delete first after any refusal was rejected. In a mere outage the record of the expiry would then be missing, and readers would take the objects for lost.

## Test

`a_bucket_at_its_quota_counts_as_full_and_no_other_refusal_does`, in `crates/zonedb/src/backup/store/tests.rs`. It was not run without the fix. The finder's script failed before, and holds now. No real server was tried.

## Cost

None. A store that words its quota otherwise is still not known to be full.
