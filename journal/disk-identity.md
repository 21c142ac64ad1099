# Trust belongs to a disk

**Problem.** [Every start is suspect](restart-rule.md) makes one bad disk harmless. With two, a group went on from the third replica, which could lack committed calls
([replication-1046](bugs/replication-1046-replacing-two-machines-at-once.md), [1483](bugs/replication-1483-one-empty-replacement-and-one-old-copy.md)). Three rounds of fixes guessed from addresses when to wait,
and each exception that spared an operator a wait was the next loss. The override that ended those waits let the directory go back, which gave two maps one version
([1260](bugs/replication-1260-a-directory-behind-its-nodes-map.md), [1482](bugs/replication-1482-a-lost-map-that-comes-late.md)). Independent testers showed all four on real processes.

**The rule.** A replica is *doubted* if its disk is empty, damaged, copied, moved or rolled back, until its log reaches its floor. One that is not doubted and has ended its own inquiry is *sound*.
A doubted replica waits while the voters that are not sound make a majority of any membership that may be in force. Nothing overrides that.
The code is in `crates/node/src`: `trust.rs` for the disk, and `hearing.rs` and `replica/restart.rs` for the group. The idea that a voter is a disk comes from Kafka's KIP-853.

## Where it differs from the first design

All of these were reasoned, unless they say otherwise.

| The first design | What was built, and why |
|---|---|
| Every listener judges every voter, from the versions in all testimonies | Each node judges only its own disk, and a witness counts as sound only once it has ended its own inquiry. A copy that has yet to learn its age is thus not trusted. A replica that is not doubted restarts as in plain Raft and never waits for doubts, so there is no deadlock. Testimony gained one bit and lost two fields |
| `identity.toml` stores the inode and birth time of `log/` | The log stores them, in the same batch as the node's record. The new inode then becomes durable together with the doubts that it caused. With two files, a crash between them would turn a copy into the original. It also survives a deleted `identity.toml`, and a log that is written again from memory needs no special case |
| A starting node keeps its old version until its witnesses have answered | One absent witness would then stop the count for as long as it was away, while other groups took calls. The node counts as soon as any replica takes part. It keeps the last version of each process since all its replicas last started, and a version outside that list is evidence. It tells a peer of a new version only after that peer's evidence has been heard and its doubt is durable |
| Doubted and waived voters must not make a majority | A doubted replica heeds no waiver at all. With five replicas, a waived leader that is still running could count an acknowledgement that the doubted one has forgotten. With an odd number of voters this costs nothing, since the sound ones are a majority by themselves |
| The directory is founded only from its first map | A restored world's first map has version 2, so the test is "version 2 or less". A directory that is behind its node's map stops and says so |

A replica that is not doubted also waits until each node that shares any group with its node has answered or has been found down, which takes 500 ms. The only evidence of a rollback may be in another group.
Until then, and until every voter has answered it or has been named, it [answers as doubted](bugs/x-early-answer-unchecked-disk-vouches.md).

## What the model found

The [model of memberships](membership-model.md) had one rule for its own sake: no second disk is lost until the first has all that is committed. The new bounds lift that, and let an operator waive any running voter.
The rule as designed failed there, with a trace of 14 steps:

1. The leader sends an entry that it has not synced. Follower A acknowledges it, and loses its disk.
2. A hears B, which lacks the entry. B then takes it, and the entry commits on A's old acknowledgement and B's.
3. The leader crashes, loses the entry, and answers A. A's floor lacks a committed entry, though both its witnesses were sound.
4. B loses its disk, and A and the old leader elect each other.

**Our first fix was wrong.** We had foreseen steps 1 to 3, and made a doubt last until a leader had been heard. The model showed that this does not help, because a doubted replica that has a floor votes.
Making a commit wait for the leader's own sync would help, but would put the slowest disk on the path of every call. So a doubted replica that has heard enough now hears it all a second time.
Its old acknowledgement cannot count once the leader has answered, so by the second round each commit that used it is on a sound witness's disk. That costs one round trip, and only after a lost disk. The doubt then ends at the floor again.

| Bounds | States | With a part taken out |
|---|--:|---|
| Three losses that may be restores, waivers, a call | 595,100 | Without the rule, a committed entry is lost |
| Two losses, a restart, slow syncs, a call | 1,595,336 | Without the second round, a committed entry is lost |
| The first with three terms and two campaigns | 34,037,161 | |
| The first with two losses, one of whose processes may run on | 1,677,676 | |
| The second with waivers | 1,602,545 | |
| Two losses during a move, as far as its second membership, with forgotten commits | 12,897,755 | |

All of those pass, and the first two are ordinary tests. [The other four wide bounds with two losses during a move](bugs/x-model-bounds.md) pass too.
The model's earlier short bounds have as many states as before. It takes every loss to be noticed, and has three voters, so `trust.rs` and five replicas have only direct tests and the simulator.

The simulator's fault `Disaster` empties, copies or rolls back the disks of two machines at once, while the operator keeps waiving them. In the end one machine's true disks are put back and adopted.
`--plant start-on-doubted-majority` takes the rule out, and the simulator then finds a lost entry. With the rule, seeds 1 to 300 passed, and so did 1,000 to 1,299 with `--churn`.

## Two losses that more seeds found

Three hundred seeds were too few. About one in 150 lost a committed entry, for one of two reasons.

- **A swap was judged as a whole.** A doubted replica waited only if those that were not sound made a majority of the old voters *and* of the new, which is what a commit under the swap needs.
  But the end of a swap is in force once it is appended. The writer and the newcomer had committed it, and calls after it, by themselves, and then lost their disks. The other two knew only of the swap, and elected one of themselves (seed 880045).
  A majority of *either* side now makes it wait. Every other change of members needs a majority of the voters before it. The model's bound with the end of a move and a call was among those that had not been run.
- **A snapshot of an adopted disk that was running, and had yet to take part,** came back adopted, though a peer had heard later versions of the very process that wrote it.
  The disk now stores from when its adoption counts in the write in which it takes its id, and a later version ends the adoption.
  A snapshot from before that write is the same as a folder that was just adopted, so the simulator marks it as a copy.

## What it costs

- The node's source grew by about 180 lines. The guesses that went were fewer than the lines that notice a rollback.
- Two lost disks of three need a restore, even if the third replica happens to have everything. Seven tests relied on such a refill, and now check the survivor's folder by restoring from it.
- Moving most of a shard's nodes at once takes `zonedb adopt`.
- A packet's header is 33 bytes longer, and an idle node writes one record a second. That has about 20 bytes for each peer that it has ever heard.

## What remains

A false `adopt`, and a rollback in place of which no reachable peer has heard, leave no evidence. [The guarantees](../docs/operating/fault-models.md#disks) state both. We considered refusing `adopt` whenever a peer has heard any later version.
In a cluster of more than three nodes a replacement works for the shards that can start, so that would refuse the very folder that the others wait for.

[No disk vouches for itself](no-disk-vouches.md) has since made one such rollback harmless beside any number of doubted disks.

## Review

A second tester ran random rounds on real processes, with three to six nodes and three or five replicas, under calls that crossed borders. In each round one node lagged while up to three others came back
empty, copied, rolled back, moved or not at all, sometimes with a power cut, and the operator followed the runbook. No confirmed call was lost, and a minority of bad disks never needed an operator. These faults were found and fixed:

- **An adoption hid later rollbacks.** It lasted until every replica of the node had started, which one absent peer can put off for good. A snapshot of that time came back undoubted, though peers had heard later versions.
  It now ends when the first replica takes part, and covers only the versions before that.
- **`stop-waiting` guessed its outcome** from the absence of a stall, which is reported only after 3 s. It now waits for the writers.
- **`stop-waiting` missed an adopted folder at a new address** while the directory waited, since it went by the map. It now also goes to the seeds.
- **`status` hid the doubt** if two followers came back doubted so soon that the writer never missed them. It took any writer for proof that the group ran, and now wants one with a majority.
- One test had begun to mark its rolled-back disk as a copy, so none showed that an unnoticed rollback waits for an absent voter. It now runs both ways.

In seed 7100018 the simulator's operator put a former disk back just after a drain had made its replacement a voter of another shard, whose replica on the second bad disk had yet to start.
That made two doubted replicas of three, and the shard rightly waited. The runbook allowed it only while the others are up, and now adds that they must have caught up. The simulator's operator waits for that too.

A former folder is not its node's latest for the shards in which its replacement has taken part, and no peer stores which those are. The runbook and the fault model now say so.

`every_founder_can_be_replaced_under_a_running_gateway` got refusals for overload twice, at loads of 125 and 145 on 32 cores. The new rules decline nothing in that way, and the nodes' disks had room.
A node's slices for requests are measured by the clock, so a starved node refuses a burst of calls. With one node stopped for 8 ms at a time and no change of members, 23e19fe7 refused 815 of 1,350 calls and this release 738.

Of the model's wide bounds, the first four and the one with two losses and forgotten commits during a move were run to their end again, on four threads, and hold. The last in the list was stopped after about four minutes with nothing found. The others have not been run since the rule changed, apart from those in the table above.
