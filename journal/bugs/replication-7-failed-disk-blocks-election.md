# replication-7: One failed disk kept the two healthy replicas of a shard from electing a writer

**Status:** fixed

## How it showed

The three disks of a shard filled together, and room was made on two. The shard had no writer for as long as the third disk stayed full.

## Cause

A node whose disk has failed answers inquiries from memory. Its log was the longest, so it became the floor of the other two, and the only replica that reached the floor could not stand.

A second cause had the same effect. Such a node counts as down, so a starting replica asked it only once, and waited for ever if that answer was lost.

## Fix

A replica that has had no leader for a second copies the end of the log from a replica that has stopped, if that log is more up to date (`crates/node/src/replica/tails.rs`).
A starting replica goes on asking a node that has stopped but is still heard.

We first meant to let the failed node name only what it had synced. That is not enough. It may have synced entries that the others failed to write, and if it was a follower, nobody can tell
whether they were committed.

The first version let a leaving voter copy its own removal. It then had the longest log and could not stand, which the simulator found (`--focus power-cuts`, seeds 39 and 45).

## Test

- In `crates/node/tests/node/bad_disks.rs`: `two_healthy_replicas_elect_a_writer_though_a_failed_one_has_the_longest_log` and `a_starting_replica_asks_a_node_whose_disk_has_failed_until_it_answers`.
- In the model of memberships: the bounds with `copies`, and `it_finds_the_copy_of_a_log_that_is_longer_but_older`.

## Cost

There are two new messages between nodes. The election comes one to two seconds after the second disk has room.

## Review

An independent review found no loss. It built a simulator in which a voter without a leader copies from every other replica at once, 300 bytes at a time, so that copies meet swaps, snapshots and wiped disks.
That made 65,000 copies in 2,400 new seeds, and no committed entry was replaced. One seed failed for a stream that a paused gateway reset. A new bound of the model, with copies during a whole move, passes too.
