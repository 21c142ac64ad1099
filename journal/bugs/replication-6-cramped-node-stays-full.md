# replication-6: A node that reopened a nearly full disk stayed full for ever

**Status:** fixed

## How it showed

The node kept up to 67 MB of entries long after the retention had passed, and never caught up. Once all three nodes were stuck so.

## Cause

A cramped follower dropped every append, so it never learnt that the entries after its saved commit had committed. Nor could a new leader commit its first entry. And no purge ran while what was wanted exceeded the room.

## Fix

A cramped follower takes the commit index from a probe, and takes a new leader's first entry, which is empty. Files are purged one at a time (replication-5).

That entry cannot commit if only the leader holds the entries before it. So a follower that is still cramped after twice the retention and its slack, and holds all that is known to have committed, also takes the entries that the leader has inherited. It waits so long because they may not fit, and a disk that fails starts the retention afresh.

## Test

`a_follower_that_restarts_with_a_nearly_full_disk_learns_that_its_entries_have_committed`, `nodes_that_all_restart_with_nearly_full_disks_commit_and_trim_what_they_all_hold` and `they_do_so_even_if_only_one_of_them_holds_the_last_entries`, in `crates/node/tests/node/repair.rs`.

## Cost

Inherited entries use the margin above the disk's reserve. If they do not fit there, the disk fails and is opened again, and the node needs more room.

## Review

An independent review let the followers' disks fill before the writer's, and restarted all three, on the cores. After the first fix their logs were still not trimmed 90 s later. The second paragraph of the fix is the result.
