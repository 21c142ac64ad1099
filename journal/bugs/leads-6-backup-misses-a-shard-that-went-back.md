# leads-6: A backup missed that one shard had gone back, and expired the only copy of its calls

**Status:** fixed

## How it showed

An independent tester who followed up other testers' leads (a model) adopted an old copy of one folder in a world with one replica. The backup had a count of 21, and its next moment had 1. `verify` found no fork, and the moment with 21 expired.

## Cause

A timeline's start recorded only the highest stamp in all the logs, so any shard that had not gone back hid one that had.

## Fix

The roll call collects the highest stamp in each shard's logs. The directory records them with the start, and the agent stores them in the timeline's `lineage`. A timeline follows an earlier one only if no shard lacked a stored transaction, at any start between the two.

## Test

`timelines::one_shard_that_has_gone_back_beside_a_later_one_forks_the_backup` in `crates/backup`, and `restoring::a_restart_of_all_nodes_is_recorded_with_the_end_of_each_shards_logs` in `crates/node`.

## Cost

Each start takes about 8 bytes a shard in the directory and in each later `lineage`, up to 2 MiB in all. A world of over 1,024 shards therefore remembers fewer than 256 starts. Starts before cluster version 2 are judged by their one stamp, as before.
