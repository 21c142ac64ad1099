# walls-3: `zonedb test` fails a correct game in a zone of about 7,000 rows or more

**Status:** fixed
**Class:** other broken promise

## How it showed

An independent tester of rooms and large zones (a model) found it on real processes. A call that reads `ctx.find(...)[0].ore` committed with the right value, and its test failed with an exception that a cluster never logs.

## Cause

The run is first made on a half-built index, throws and is given up, but the test's observer has been told by then. A request that waits for a room to be emptied does the same.

## Fix

`zonedb test` keeps an exception back until the shard has called its run a fault (`crates/testbed/src/observed.rs`), which is also when a cluster's status shows it.

## Cost

None.

## Test

`a_run_that_is_made_again_once_its_index_is_whole_fails_no_test`, in `crates/zonedb/tests/cluster/game_tests.rs`, has the finder's case. The finder's script failed before the fix, and holds with it.
