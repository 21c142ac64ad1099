# replication-2000: An override just after the replacements start is not refused for the nodes that are away

**Status:** fixed

## How it showed

An independent tester of the fix for [replication-1482](replication-1482-a-lost-map-that-comes-late.md) found it on real processes, in 2 runs of 2. The override was given 2 s or 3 s after the replacements started, and was accepted although three other nodes were silent. When those woke, three nodes had game 1 and three had game 2 under one map version, and `zonedb status --check` passed. An override after 8 s was refused.

## Cause

The command refused only if the status showed that the directory waits. A replica reports a wait after 3 s, and a status with silent nodes is about 2 s old. But a replica gave folders up from the first moment of its wait.

## Fix

If some other node may have a later map, and the status shows no such wait, the command sends `OverrideKeepingMap`. A node refuses that order if it knows the directory to await the folder of a named node. Otherwise it acts as on any override. So the refusal no longer depends on timing, and a wait for a machine that is gone ends as before.

## Test

`an_override_that_must_keep_the_map_gives_up_no_folder_of_the_directory`, in `crates/node/tests/node/fencing.rs`, fails without the node's refusal. The test after it shows that the order still ends a wait for an answer. On real processes, the tester's case now leaves all six nodes with one map and game 2.

## Cost

Nodes take one more kind of order. An override in the first seconds of the directory's wait may fail, and must then be run again. Other nodes may already have applied it to their shards.

## Review

An independent tester attacked the fix on real processes. It held with delays of 0.5 s to 8 s before the override, and an override was always possible. The tester also ran 47 random rounds against the fixes of replication-2000, replication-2001 and replication-2002 together, and all held.
