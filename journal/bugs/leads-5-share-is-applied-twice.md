# leads-5: A share that was held up was applied twice, and undid a later one

**Status:** fixed

## How it showed

An independent tester who followed up other testers' leads (a model) paused `zonedb share` after its price of 2 had reached players, and shared a price of 3. Players saw 1, 2, 3 and 2, and both commands reported success.

## Cause

The shared shard remembered only the latest upload. When the first command asked for its outcome again, it was told of a conflict, and so worked its change out anew.

## Fix

The shard records each upload that it has applied, as it does loads, and repeats that answer. If it has forgotten any record that is later than the upload's base, it answers that it cannot tell, and the command fails.

## Test

`uploads::an_upload_that_has_been_applied_is_never_told_of_a_conflict` in `crates/shard`.

## Cost

The shared shard keeps 1,024 small records, of a kind that release 0.3 reads. A share that is overtaken by that many others fails. A writer of release 0.3 still has the bug.
