# Model-checking changes of members

**Problem.** The rule for [restarts](restart-rule.md) during [changes of members](changing-members.md) had had the most bugs, and the last that lost data was
found by reading. Its bad cases take five or six rare events in one order, which 50,000 churning seeds had not met. So we tried every order, at small
bounds, with `stateright`. The model is `crates/consensus/tests/membership`.

## What is real in it

| The server's own code | Written for the model |
|---|---|
| `Hearing`: what a starting replica keeps of its witnesses, and whether that is enough | Raft's votes, appends and commits, which are raft-rs's in the server |
| `Members::next`: the steps of a move, under every belief that a writer could hold | When a writer may propose one |
| `Members::has_majority` | The floor, the term that is adopted, and which ballots count |

A `Replica` cannot be copied or hashed, so whole nodes were out of reach. The first two were moved out of it for the model's sake, and 300 churning seeds
printed the same summary before and after. There is no network: whatever was sent may be acted on at any later time, or never.

It checks that a term has one leader, that every later leader has what was committed, and that every membership has a majority without any one machine.
It has one check of progress: after a move and a power cut, a voter that hears every replica on the map goes on.

## What it found

Two bugs, in its first runs that got deep enough, and then a hole in each of our fixes. The simulator had met none of the four.

**A wiped writer did not wait for the nominee.** The writer promotes the nominee, and only those two have that entry. The nominee stands, and gets the
writer's vote. The writer is wiped, and asks the other voters, who know of neither the promotion nor the term. It votes again, and the term has two
leaders. We had made a nominee wait for the voters, and never asked whether the voters must wait for it. Now it counts as one of them.

That fix broke 5 of 6,000 simulator seeds, none for safety. A nominee that is always heard may have the longest log, which then became a floor that nobody
who could stand would ever reach. So a learner's log was made to set no floor. **That was unsafe,** as the wide bounds showed after it had landed: with two
moves at once, a wiped replica heard from a learner that it had been replaced, and went on with a floor below that very commit. So we heeded only a learner's term.

**That lost data too,** in 2 of 100,000 simulator seeds (77477 and 93114). The map took back a voter that had just been swapped out, so the same replica became a learner.
A second voter had been down through all that, and the third then lost its disk. By the old membership those two had heard every voter, and they ignored the only one that
knew better. They elected a writer without the entries that had been committed since. The model could not find this, because its map then never changed its mind.
Now a starting replica must also hear the voters of every membership that a learner knows to have committed. It still takes no floor from a learner.
We left out a learner's last proposal, since a lost nomination would make a replacement wait for the dead voter that it replaces (reasoned).

**A ballot for a forgotten canvass.** A candidate loses its disk while its canvass is on its way, and stands again in the same term with a shorter log.
The voter judges the old canvass, and the candidate counts the ballot. To lose a call, the writer must also have lost it unsynced, and the canvass must
be overtaken by a whole inquiry, so it is far-fetched. But we say that any packet may be late. Our first fix had a ballot name the least log that
it was for. That still counted the ballot of a voter that had been wiped along with the candidate. Now a ballot names the start of the candidate that it answers.

Each has a direct test as well, in [earlier-bugs.md](earlier-bugs.md).

**One trace made us change the model and not the server.** It let a second disk be lost as soon as the first had reached its floor. An entry can commit on
the strength of an acknowledgement from a disk that is already gone, and if the writer then loses it unsynced, it is on one disk and under nobody's floor.
Losing that disk too is two of three, which is not promised. So a second loss now waits until the first replica has *all that is committed*. For an
operator that means until `zonedb status --check` passes.

**One of its assumptions hid a bug.** Its witnesses knew of every commit in their logs, since knowing less could only lengthen a wait. It could lengthen one for ever
([replication-1](bugs/replication-1-power-cut-after-a-move.md)). In the bounds with `forgets_commits`, a witness may not know that its last membership has committed. In those with `copies`, a replica may copy
any log that is more up to date than its own, as it does from a node whose disk has failed. In those with a `sequel`, the map takes back the voter that was swapped out, or records one move and
makes another. A starting replica may then have any version of the map.

## It can tell

With one part of the rule taken out, each of these is found within bounds where the whole rule holds. They are ordinary tests.

| Taken out | What breaks |
|---|---|
| Hearing from anyone; or the floor | A committed entry is lost |
| Not voting in the adopted term | Two leaders |
| Going by proposed *and* committed memberships, and not just the newest | Two leaders |
| Distrusting a witness on the same machine | A committed entry is lost |
| Joint consensus, for four plain voters | One machine has half the votes |
| Waiting for the nominee | Two leaders |
| The candidate's start in a ballot | A committed entry is lost |
| Taking the map's word that a move has ended | The voters wait for ever after a power cut |
| Copying only a log that is more up to date | A committed entry is lost |
| Hearing the voters that a learner names | A committed entry is lost |

**Two parts were not missed** in 4.4 million states each (one move, two campaigns, one wipe, before the last two fixes): that the *nominee* waits for every voter, and that
proposed memberships are heeded at all. Without them a replica can vote twice in a term, but no second leader came of it. At first we checked for that
too. By our reading of one trace the whole rule allows it, harmlessly, once a swap has been called off, so we dropped it. Both parts stay.

With `doubts`, any number of disks are lost at once, and with `waivers` an operator waives running voters. [disk-identity.md](disk-identity.md#what-the-model-found) has those bounds.

The model also has two processes with one id. [fencing.md](fencing.md#evidence) lists those bounds, and the six parts of that rule which it can tell.

## The bounds

The ordinary tests have six small ones, of about 4 million states in all, beside those for fencing. With the flaws they took 17 s on two busy cores.
They missed both holes in the fixes, so **run the wide ones after any change to the rule**. The command is in `main.rs`. Each has two terms, one campaign and
one wiped machine unless it says otherwise, and a move has three memberships. All pass. On three cores of a busy machine:

| | Millions of states | Seconds |
|---|---|---|
| No move. Three terms, two campaigns, a call, two losses that may be restores, a restart, slow syncs | 12.6 | 70 |
| A move, a call, restores | 5.5 | 18 |
| The same within a machine | 25.5 | 99 |
| A move, three terms, two campaigns | 37.8 | 120 |
| A move within a machine, two campaigns | 8.1 | 56 |
| A move, a restart, slow syncs | 22.3 | 104 |
| A move, two losses | 1.2 | 4 |
| A move, with five memberships | 2.5 | 9 |
| Two moves at once, as far as four memberships | 82.4 | 335 |
| A move, a call, restores, forgotten commits | 9.4 | Not timed |
| A move, two campaigns, forgotten commits | 7.3 | Not timed |
| A move within a machine, a call, forgotten commits | 5.8 | Not timed |
| Copied logs, with a restart and restores, or with the writer lost in a move | 0.8 | Not timed |
| A voter taken back as a learner, a call, restores, forgotten commits | 16.6 | Not timed |
| A move, a call, copied logs, forgotten commits | 3.0 | Not timed |
| A voter taken back and swapped in again, forgotten commits | 40.5 | Not timed |
| A second move begun, a call, forgotten commits | 21.3 | Not timed |
| Two whole moves, with the first writer lost, forgotten commits | 43.1 | Not timed |

All of these, and those for fencing, have been run again since the fix of replication-1.

The first version passed 4.6 million states at a depth of 12, with a move needing 30. What made it fit: a bound on campaigns, concluding in the same step as
the last testimony (as the server does), and stopping where no further leader can arise. The counts above are from before [a further cut](bugs/x-model-bounds.md#a-smaller-search).

## Not covered

- **Progress.** It checks safety alone, but for the power cut after a move. The stall that our own fix caused was found by the simulator.
- **Snapshots, trimming, and founding,** and moves in groups of other than three voters ([healing](healing.md) added five voters and demotions). Writing this list showed one more case:
  just after a snapshot a voter knows of a membership that is ahead of its log, which is news of a commit without its floor, as the learner's was.
  Our first fix (`7a9cf6b`) waited until some log reached the membership's index. A reviewer showed that an old disk's long tail satisfies that. The fault in both
  cases is late news with early testimony, so now news of a commit makes a replica hear everyone again. That goes for its own news too, as a second review pointed out.
  The rule has a direct test, but the whole trace is only reasoned, and the model does not run it: it lets a replica go on sooner than the server does.
- **raft-rs, and `install_members`,** which tells it of our memberships. A mistake in the right-hand column above would not be seen.
- **A map that changes its mind** before a swap has ended, and a witness that is damaged in some other way than by going back.
- **An old disk with a tail that was later overwritten.** One comes back with a prefix of its last log.
- **Anything beyond the bounds.** No single check has all the faults at once. Fingerprints have 64 bits, so a state could be skipped by chance.
- Some steps are left out because they could only make a replica do less. Those arguments are in the model's comments, and are only reasoned.
