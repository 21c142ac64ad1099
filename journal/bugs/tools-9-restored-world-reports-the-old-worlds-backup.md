# tools-9: A restored world reports the old world's backup as its own

**Status:** fixed

## How it showed

An independent tester of the operator's tools (a model) restored a world at the old addresses while the old agent ran. The status named the old backup as the new cluster's.

## Cause

A node of no cluster takes connections from any cluster's agent, and kept the status that it heard then.

## Fix

Only a node with a map keeps a status. Its network has closed every link of another cluster by then. The nodes' metrics come from the same status.

## Test

`backup::mishaps::a_world_that_is_restored_at_the_old_address_does_not_report_the_old_worlds_backup`.

## Cost

None.
