# Two fixes that raft-rs 0.7.0 lacks

## The problem

We use raft-rs 0.7.0, of March 2023. Two later fixes in its repository, [557](https://github.com/tikv/raft-rs/pull/557) and [589](https://github.com/tikv/raft-rs/pull/589), change code that we run.
We read both changes, and then our own calls into that code. Neither bug can lose or reorder a committed entry.

## 557: the next index falls to the matched one

A leader that is probing a follower takes a rejection's hint for where to go on. If that rejection is an old one, it goes back to entries that it still counts as matched. That wastes appends, and may offer a snapshot if those entries have been trimmed.

**It could not reach us.** A follower here can really lose what it has acknowledged, with its disk. So `Replica::on_rejected` never passes raft-rs a rejection that would take the leader back behind the matched index. It forgets the matched index and probes
afresh, which is also safe if the rejection was only late. Upstream's fix would be wrong for us by itself, because a leader would never go back for an emptied follower.

The guard worked from the hint as it came, while raft-rs was given the hint cut down to the rejected index. No follower sends a greater one, but both now use the same number.

The only test ran random delays and checked that followers caught up, and nothing checked the index itself. With debug assertions, which the tests and the simulator have, a leader now checks after every step that each follower's next index is above its matched one.
`no_rejection_of_a_probe_takes_a_leader_back_to_entries_that_it_counts_as_matched` puts a leader into a probe and then delivers late rejections, with hints of every term and at six indexes, on a whole log and on a trimmed one. With the guard taken out, it fails at that check, and so does the earlier test.

## 589: the buffer of new entries never shrinks

raft-rs clears its list of unstable entries, and keeps the list's capacity.

**It reached us, within a bound.** We empty that list after every step, so a leader's holds one entry and a follower's one append. But an append to a follower that is catching up has up to 128 KiB of small records, and each takes 104 bytes in the list.
After an append of 4,000 entries a replica kept 416,000 bytes for as long as it lived. A node that returns catches up all its replicas, so each of them could pay that.

`take_unstable` now shrinks the list to 16 entries, which is under 2 KiB. `a_follower_keeps_no_room_for_its_longest_append` fails without that line.

## Options

| | For | Against |
|---|---|---|
| Depend on a commit of raft-rs | It has both fixes | It brings about 30 unreleased changes to our consensus, and a dependency outside the registry. We would still need our own guard for 557 |
| Keep a patched copy, as of raft-engine | Only these two changes | A second vendored crate, for what two lines can do from outside |
| **Guard in our seam** | The fields are public, and the guards have tests of their own | A new version of raft-rs must be checked against them |
