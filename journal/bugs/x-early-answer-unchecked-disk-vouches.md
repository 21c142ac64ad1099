# x-early-answer: A disk that was about to be doubted vouched for one that had gone back unnoticed

**Status:** fixed

## How it showed

A developer (a model) saw seed 195 of the simulator's `--focus shedding` lose a committed entry, on a branch. Two nodes committed while the third was cut off, and both their disks then went back.
The third could show that of the first disk, but not of the second. The fault model promises a wait there, and the second went on with the third.

## Cause

A starting replica answered inquiries before its peers had said what they knew of its disk. It answered as undoubted, and was doubted half a millisecond later. The asker kept the first answer.

## Fix

A starting replica answers as doubted until its peers have checked its disk, and every voter has answered its own inquiry or has been named in `zonedb stop-waiting`. The asker treats it as any doubted voter, and asks again.
The model of memberships had assumed that, since a noticed loss is doubted there from the first step. It does not cover an answer that is doubted only for the time being.

Our first fix withheld the answer until the check of the disk had ended. That check does not await a node that is down, so the loss remained if the third node was away for over half a second, as a second developer (a model) found.
It also missed an adopted folder, which learns of some doubts only with the answers to its inquiry ([replication-1046](replication-1046-replacing-two-machines-at-once.md)). Withholding the answer until those had come would have made two starting replicas wait for each other.

A name that is stored on the starting disk excuses a voter here, although that disk may have gone back. Only a voter that has started can check a name, and it may be waiting for this answer.
By reading, the early answer thus remains if a disk goes back to a time when the only node that could show that was named. That belongs to [x-revived-word](x-revived-word-old-disk-revives-a-name.md), and has no test.

## Test

`a_disk_that_has_yet_to_be_checked_does_not_vouch_for_one_that_has_gone_back_unnoticed`, in `crates/node/tests/node/names.rs`, gave the shard two histories without a fix. `nor_does_it_while_the_voter_that_knows_better_is_down` did so with the first fix.
Two tests in `old_disks.rs` had relied on the early answer. Their restarted replicas now wait beside the adopted folder in the shards where it is doubted, as the manual says, so their operator names it too.
`a_replica_below_its_floor_does_not_vouch_for_an_empty_one` had set its scene with an early answer, and now holds back appends and votes instead. Its assertions are the same, and it gives two histories if a replica is made sound below its floor.

## Cost

When several nodes start together, an inquiry may have to be repeated, 200 ms later.
If two replicas of three restart and one dies before it has heard the third, the other waits for it or for `zonedb stop-waiting`. It also waits while a cut keeps the first from hearing the third.
An adopted replica that goes on beside such an answer counts as sound before it has reached its floor, as it does beside any doubted voter.
