# cuts-4: A finished migration of one row resets a client that resumes within the retention

**Status:** fixed

## How it showed

An independent tester of the newest fixes (a model) found it on real processes. A client with partial resets, whose queries had not changed, got `Redefined` and none of its ten events.

## Cause

Every subscription required the newest migration, so no frame could end at a position from before the publish. The whole absence had to fit one frame.

## Fix

A subscription requires only the migrations that are older than it. Its token says which those are.

## Test

`a_client_that_is_away_during_a_migration_catches_up_in_as_many_frames_as_it_takes` in the gateway's `migrations`.

## Cost

None beyond that of [leads-1](leads-1-queries-read-unmigrated-values.md).
