# replication-1483: One empty replacement and one from an old copy lose committed calls

**Status:** open

## How it showed

An independent tester of the fix for [replication-1046](replication-1046-replacing-two-machines-at-once.md) found it on real processes. It is the same case, except that one of the two replacements starts from an earlier copy of its folder. After 21 calls had committed, `zonedb status --check` passed and the next call counted 2. Under load, each player lost about 140 calls. The fix did not cause it, but its list of remaining cases left it out.

## Cause

A group waits for a former folder only if its empty voters are a majority, and one of three is not.

## Fix

There is none yet. We tried the tester's suggestion, and counted a voter as empty if its id has been taken over and it has not finished its start. The shard then waited in this case, and also with two old copies. But a former folder that is put back is such a voter too. It no longer ended the wait, so three existing tests failed, and the only way on was to accept a loss. We undid that.

A folder does not say whether it is the latest of its node or a copy, and the third replica may have heard nothing since the copy was made. Two things are left to try.

- Keep that rule, and give the operator a way to say that a folder is the node's latest. Every move of two nodes, and every restart of a site that has once moved, must then not need it, so a folder has to record that it has caught up since its takeover.
- Wait if the copy's log ends before the third replica's. That would catch only copies that are older than the third's log.

## Test

`an_empty_replacement_and_one_with_an_old_copy_of_its_folder_wait`, in `crates/node/tests/node/fencing.rs`, is expected to fail.

## Cost

None, since the code has not changed.
