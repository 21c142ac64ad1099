# tools-1: `restore --from-folders` took a log that had lost its end for a whole one

**Status:** fixed

## How it showed

An independent tester of the operator's tools (a model) zeroed the second half of a killed node's log, in a world with one replica. The command restored 98 of 200 confirmed calls, with no warning.

## Cause

The command ignored the marks of how far the log was synced, because a copy of a running node may be behind them. It then cut the lost end off as a torn write.

## Fix

The log is opened with its marks first. If it ends before them, or they are lost, the command uses what is there, warns, and counts none of that folder's replicas as a witness.

## Test

`backup::from_folders::a_log_that_has_lost_its_end_is_used_and_reported`.

## Cost

A copy of a running node may bring the warning. Release 0.3 wrote no marks in a world of several replicas, so its folders cannot show this loss.
