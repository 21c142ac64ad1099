# backup-740: No command showed the shared shard's dead letters

**Status:** fixed

## How it showed

An independent tester of the operator's tools found it on real processes. A publish broke the handler of a timer on a shared table's row. `zonedb dead-letters` printed nothing, and `zonedb status` gave no warning (C7, C9).

## Cause

Both commands went through the zones, and left out the shared shard.

## Fix

Both now include it. `zonedb status` also lists its failing repeating timers, and `--json` has `dead_letters` and `tick_troubles` under `shared`.

## Test

`the_shared_shard_is_asked_for_its_dead_letters_too`, in `crates/zonedb/tests/cluster/operating.rs`.

The test at first only named the shared shard, so it passed when the command without arguments left that shard out again. It now also checks that `--clear` goes through five shards, and was seen to fail with that part of the fix taken out.

## Cost

`zonedb dead-letters` without arguments now needs a writer of the shared shard too. It asks that one last.

## Review

An independent tester ran the script that first showed this bug against the fix, on real processes, and the fix held.
