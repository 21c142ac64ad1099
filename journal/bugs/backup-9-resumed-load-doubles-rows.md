# backup-9: An interrupted load that was run again doubled rows

**Status:** fixed

## How it showed

About 21,000 of 100,000 rows were doubled after a restore, and after 1,024 other loads. 21 were doubled after the first shared table in a world of 1,100 zones.

## Cause

The job was looked up by the cluster's id, which a restore changes. Shards forgot all but the last 1,024 jobs. The size of a part depended on the number of shards.

## Fix

A shard is told to hold a job that can be resumed, and does not forget it until the command has finished. The command asks the shards whether they hold the jobs that `FILE.resume` lists for other clusters. That file also has the size of a part.

## Test

`a_restored_world_goes_on_with_an_unfinished_load`, `an_unfinished_load_is_remembered_through_any_number_of_others`, `an_unfinished_load_is_cut_into_the_same_parts_after_the_first_shared_table`

## Cost

A load of a file takes two more transactions in each shard that it fills, and a new request and record. A load that is abandoned leaves a few dozen bytes in each for good. While `FILE.resume` names another cluster, a load needs every zone to answer.

## Review

An independent review killed a load of 78,000 rows together with a node, ran two loads of the file at once, and resumed a load after a publish that widened and added columns, after two restores in a row, and after an upgrade from 501c02f. No row was doubled. By reading, a load that 501c02f began is not held, so a restored world does not recognise it unless it was resumed before the restore.
