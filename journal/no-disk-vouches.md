# No disk vouches for itself

**Problem.** Independent testers lost confirmed calls on real processes in six ways: [disks-1](bugs/disks-1-damaged-end-of-a-log.md), [disks-2](bugs/disks-2-nearly-full-peer-forgets.md), [disks-7](bugs/disks-7-reported-rollback-ignored.md),
[disks-11](bugs/disks-11-start-does-not-ask.md), [trades-3](bugs/trades-3-sound-below-its-floor.md) and [leads-2](bugs/leads-2-adopt-clears-an-old-folder.md). Most are one history, with an old disk, an empty one and one that lags.
A restarted replica waited for a voter that was away, but accepted that voter's answer from an empty disk, which proves no more. Safety then rested on [the versions that peers had heard](disk-identity.md), and each bug was a gap in those.

**The rule.** A replica that is not doubted waits while it and the doubted voters make a majority. A replica is sound only once its log has reached its floor. Peers' versions can only forbid a start.
An operator ends the new wait with `zonedb stop-waiting` for the doubted node, or `zonedb adopt` for the waiting one. The first word is kept in memory alone, so no old disk can bring it back.

## What the model found

[The model](membership-model.md) took every loss to be noticed, or allowed only one at a time. With `unnoticed`, one machine may go back in silence while any others lose their disks. We changed the model before the server.

| Rule | Two losses, a restart, a call and a truthful operator |
|---|---|
| Without the new wait | A committed entry is lost, by the history of disks-11 |
| With the wait, but sound below the floor | A committed entry is lost, by the history of trades-3 |
| Both halves | Holds in 1.7 million states |

It also holds with three losses (15.8 million states), with slow syncs (2.8 million), with three terms and two campaigns (12.4 million), and during the first two steps of a move (94.6 million). [Most other bounds with two losses](bugs/x-model-bounds.md) hold too. **The rest have not been run to their end with this rule.**
A doubted replica's second round of answers is now missed only after an operator's word, so the bounds of that test have waivers.

An unnoticed clone beside an emptied disk lost an entry at first, and the fault was the model's. The clone of A hears B, which promises to ignore the original. B is emptied, forgets that, and starts on the answers of the original and C.
The clone then hears C and goes on. The original commits with B, while the clone and C elect each other.

The server does not go on there. C has stored B's new incarnation before it answered B, and its answer to the clone has that in its crash vector, so the clone drops B's old answer. If C answers the clone first, its answer to B names the clone instead.
The model had a crash vector only for the clone. With one for each start on a lost disk it holds, in 4.5 million states, and it finds that trace again if the old answer is kept.
`a_start_that_is_not_doubted_drops_the_answer_of_a_node_that_has_since_started_again` shows the same step on the real cores.

## Witnessed stops are gone

We ran the model with the new rule and [witnessed stops](witnessed-stops.md), and without its exclusion of the clone's trace. It lost an entry in 11 steps ([x-witnessed-clone](bugs/x-witnessed-clone-stop-counts-twice.md)).
To the three voters that trace looks like a slow shutdown of the whole cluster and a start, so a safe rule would make every such shutdown wait for an operator. We deleted the feature instead.

## Options that lost

| Option | Why it lost (reasoned, unless a test is named) |
|---|---|
| Never sound below the floor, even after an operator's word | If the doubted voter has the longest log, it waits for sound witnesses and they wait for its entries. `an_operator_ends_the_wait_for_a_copied_disk_that_has_the_longest_log` shows that |
| Ignoring a doubted voter's log | It avoids that wait, but a mistaken word would then lose calls that a moved folder still has |
| A replica below its floor passes the floor on | The listener would not learn of the memberships below that floor |
| A new field in the answer to an inquiry | The rule would be off until an upgrade is finalized. The field that witnessed stops used already differs for a doubted replica. A replica of release 0.3 counts as doubted until it is sound, which it becomes by its own rule |
| A mark of the log's end that is not synced | It survives a killed process, but a power cut can lose the marks of many batches |
| Setting a log aside if both marks are lost | With one replica that would cost a restore. The folder is doubted like a copy, and can be adopted |
| Peers keep the last version of each of a node's starts | It needs a new record, and misses a snapshot that was taken at a stop. A range of the version's count for stand-ins needs neither |
| A lineage in the count, which an ordinary restart keeps | It excused every version that it could not place ([marks-4](bugs/marks-4-adopt-clears-a-snapshot-from-before-the-upgrade.md)) |

Seed 15 of the simulator, with churn and no detours, found that the status named only one of two doubted replicas on the two sides of a swap, so that its advice never ended the wait. It now names them all.

The tests' operators at first obeyed any advice, so a false doubt would have passed. The simulator's now gives its word only if the named disks were harmed and the waiting replica has restarted. The node's tests say which disks the advice must name.

## What no server can tell apart

In each row, the disks and messages are the same in both histories. A, B and C are a shard's replicas.

| Case | The harmless history | The history that loses a call |
|---|---|---|
| The new wait, and a false `stop-waiting` | C is down. A crashes, and B is emptied | C is down. A and B commit, A goes back to before that, and B is emptied |
| Two unnoticed rollbacks, or one with a single replica | C is down, and A and B crash | C is down. A and B commit, and both go back to before that |
| A stored `stop-waiting` | B is frozen, and C is down and named. A restarts | The same, but meanwhile B is named too. C comes back, commits with A and dies, and A goes back to before that |
| A false `adopt` | C is down. A stops, its folder is copied and adopted, and B is emptied | The same, but A and B commit between the copy and the stop |

The first needs two faults, so it waits for a word. The second is every power cut, so it cannot wait.

## What it costs

- A restart beside a disk that has yet to catch up needs an operator. A power cut that also destroys one disk is such a case.
- An orderly restart beside a dead machine needs `zonedb stop-waiting`, as a crash did.
- Each commit takes two syncs, one after the other. We have not measured that.
- A process that opens its disk again after failed writes is spared both waits ([leads-9](bugs/leads-9-failed-write-stops-the-world.md)).
- A start waits 500 ms for any node on the map that is down, and exchanges heartbeats with every node for 3 s.
