# replication-2002: An old copy that crashes just after its takeover is taken for the latest folder

**Status:** fixed

## How it showed

It was suspected from the code of the fix for [replication-1483](replication-1483-one-empty-replacement-and-one-old-copy.md), and a test on the cores confirmed it. An old copy took its id over at a new address, and crashed before its first write was synced. It restarted beside an empty replacement, and the shard went on without committed calls.

## Cause

The node announced its takeover while the write that puts its folder in doubt was under way. After the crash, the others said that the id had last run at this address. The copy thus looked like a former folder that had been put in the place of a replacement's, which is believed.

## Fix

A node that has put its folder in doubt sends nothing until that write is durable. What it would have sent is dropped, as by a cut link, and is sent again as after one.

## Test

`an_old_copy_that_crashes_before_its_takeover_is_synced_is_still_doubted`, in `crates/node/tests/node/fencing.rs`, fails without the fix.

## Cost

A node that moves with a folder joins later, by one sync and one retry of its first messages. If its disk hangs or is full at that moment, it shows as silent until the disk works.

## Review

An independent tester staged the crash on real processes. It lost 20 calls in 2 of 2 runs before the fix, and none in 3 runs after it. No moved node stayed silent after a slow, full or cramped disk, or after two moves in a row. The tester also ran 47 random rounds against the fixes of replication-2000, replication-2001 and replication-2002 together, and all held.

The review also found an older bug, [replication-2121](replication-2121-moved-node-hears-itself.md).
