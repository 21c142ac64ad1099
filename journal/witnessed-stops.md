# Witnessed stops

This was in release 0.3, and [has been deleted](no-disk-vouches.md#witnessed-stops-are-gone).

**Problem.** [Every start is suspect](restart-rule.md), so a replica waits for every other voter. With one rack of three away, an orderly restart of any other node stopped all its zones until an operator came.

**The rule** and its argument were at the top of `crates/consensus/src/stops.rs`. It is for each group, since a majority in one group says nothing of another.

## What the model found

The [model](membership-model.md) has two more steps: a stop before any witnesses, and a disk that goes back to that stop with nothing to notice it. With one part of the rule taken out, it loses a committed entry:

| Taken out | How |
|---|---|
| A witness confirms a stop to one start only | The second start has forgotten the first one's votes |
| Every witness on the record must confirm | Each start uses another witness |
| The witnesses must be enough for a majority of every membership | A witness that has been swapped out never hears the first start |
| Waiting if all witnesses have been replaced | The first start hears the replacement, and the second the old process |
| Not answering a witness's replacement while the record stands | The rollback forgets the promise to ignore the old process. Our first version had this fault in the model |

| Bounds within which the whole rule holds | States |
|---|--:|
| One stop, one loss, a call | 98,337 |
| Two losses, with a replaced process that runs on | 1,089,061 |
| Two campaigns, restores, a restart, slow syncs | 14,873,221 |
| Two stops, two losses | 6,109,615 |
| A move, a call, a rollback to the stop | 25,277,449 |

The first two are ordinary tests. A move with two losses was stopped after 17 minutes, with nothing found.

**One trace is outside the model.** A clone starts on the stop's snapshot at the address of a process that still runs, and uses the proof. Its witness's disk then goes back in place, and forgets the clone.
Those are two old disks that nothing notices, so the model allows no further loss if the original was still starting from that stop. A clone at any other address is doubted. Five replicas are only reasoned and simulated.

The simulator's `--focus stops` has these scenes. `--plant confirm-stop-twice` also switches off the versions of disks, which would otherwise notice nearly every such rollback first.

## What it costs

The third part is a new wait, and [an open bug](bugs/replication-2790-stop-outlives-its-witness.md). If one voter is away, a second stops, and the third's folder is replaced before the second starts, the second needs `zonedb adopt`.
To keep that out of an ordinary shutdown of a whole cluster, a stop is witnessed only if a voter has been away for 3 s. A node that stops before the other goes, or that crashes, still waits.

## A cluster that moves without a dead machine

Folders at new addresses look like old copies, and the absent machine may have the only later calls. So no override alone may start them, and they need `zonedb adopt`.
Adopted nodes used to wait for a process with every node's id, and gave operators no map meanwhile. They now take their ids once a majority of every group is there, and answer `status` and `stop-waiting`.

## Review

Twelve clients counted up on real processes, and each answer was checked against the one before. No call was lost or ran twice in these scenes:

- Restarts in turn while a minority was away, with three replicas and with five.
- A folder rolled back in place to its stop, after it had committed without its witnesses. It waited for the absent voters, with three replicas and with five.
- Six orderly restarts around a repair.
- A founder killed at five moments after `zonedb found` began, which came back with its folder or empty. Another disk was lost afterwards.

Slow shutdowns showed that the new wait is a regression, also with five replicas and two copied folders. The simulator's operator adopts whenever a node asks for it, so no seed can show a needless wait of this kind.

The excluded trace was run too, with a relay at the node's address and the original frozen during its start:

| Build | The third voter | Confirmed calls |
|---|---|---|
| With witnessed stops | Stays away | Lost |
| 32adee39 | Stays away | None were confirmed, since the clone waited |
| 32adee39 | Answers the clone, and goes | Lost |
| 32adee39 | Also returns for a while after the witness has gone | Lost |

So these faults were never safe, but the rule lets them lose calls in one more order. The original's return puts an older disk at the clone's address, which [already counted](fencing.md#not-covered) as a restored disk,
and the witness's is the second bad disk. The guarantees therefore keep their earlier words. The model had left out every loss after any clone, and now leaves out only those after this one.
It still holds with two losses of any machine, restores and a replaced process that runs on (11,053,923 states).
