# ledger-3: A shared shard that stops within a large change freezes the queries of zones

**Status:** fixed

## How it showed

An independent tester that checked a record against every promise (a model) found it on real processes. A client that watched one shared row did not get its own write to a healthy zone for 20 s.

## Cause

A frame is cut short at the first change beyond its stride in any shard. No frame can pass half a version, so that limit never moved.

## Fix

Only whole versions of the shared tables count towards the stride.

## Test

`a_change_of_shared_tables_that_has_stopped_halfway_holds_up_no_zone` in the gateway's `cuts`.

## Cost

None.
