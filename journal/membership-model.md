# Model-checking changes of members

**Problem.** The rule for [restarts](restart-rule.md) during [changes of members](changing-members.md) had had the most bugs, and the last that lost data was
found by reading. Its bad cases take five or six rare events in one order, which 50,000 churning seeds had not met. So we tried every order, at small
bounds, with `stateright`. The model is `crates/node/tests/membership`.

## What is real in it

| The server's own code | Written for the model |
|---|---|
| `Hearing`: what a starting replica keeps of its witnesses, and whether that is enough | Raft's votes, appends and commits, which are raft-rs's in the server |
| `Members::next`: the steps of a move, under every belief that a writer could hold | When a writer may propose one |
| `Members::has_majority` | The floor, the term that is adopted, and which ballots count |

A `Replica` cannot be copied or hashed, so whole nodes were out of reach. The first two were moved out of it for the model's sake, and 300 churning seeds
printed the same summary before and after. There is no network: whatever was sent may be acted on at any later time, or never.

It checks that a term has one leader, that every later leader has what was committed, and that every membership has a majority without any one machine.

## What it found

Two bugs, in its first runs that got deep enough. Neither had been met by the simulator.

**A wiped writer did not wait for the nominee.** The writer promotes the nominee, and only those two have that entry. The nominee stands, and gets the
writer's vote. The writer is wiped, and asks the other voters, who know of neither the promotion nor the term. It votes again, and the term has two
leaders. We had made a nominee wait for the voters, and never asked whether the voters must wait for it. Now it counts as one of them.

That fix broke 5 of 6,000 simulator seeds, none for safety. A nominee that is always heard may have the longest log, which then became a floor that nobody
who could stand would ever reach. So a learner's log sets no floor.

**A ballot for a forgotten canvass.** A candidate loses its disk while its canvass is on its way, and stands again in the same term with a shorter log.
The voter judges the old canvass, and the candidate counts the ballot. To lose a call, the writer must also have lost it unsynced, and the canvass must
be overtaken by a whole inquiry, so it is far-fetched. But we say that any packet may be late. A ballot now names the least log that it is for.

Each has a story with real nodes as well, in [bugs.md](bugs.md).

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
| The ballot's least log | A committed entry is lost |

**Two parts were not missed** in 4.4 million states each (one move, two campaigns, one wipe): that the *nominee* waits for every voter, and that
proposed memberships are heeded at all. Without them a replica can vote twice in a term, but no second leader came of it. At first we checked for that
too. By our reading of one trace the whole rule allows it, harmlessly, once a swap has been called off, so we dropped it. Both parts stay.

## The bounds

The ordinary tests have four small ones, of 3 million states in all. With the flaws they took 17 s on two busy cores.

The first version passed 4.6 million states at a depth of 12, with a move needing 30. What made it fit: a bound on campaigns, concluding in the same step as
the last testimony (as the server does), and stopping where no further leader can arise.

## Not covered

- **Progress.** It checks safety alone. The stall that our own fix caused was found by the simulator.
- **Snapshots, trimming, founding and the operator's override,** and groups of other than three voters.
- **raft-rs, and `install_members`,** which tells it of our memberships. A mistake in the right-hand column above would not be seen.
- **A map that changes its mind** during a move, and a witness that is damaged in some other way than by going back.
- **An old disk with a tail that was later overwritten.** One comes back with a prefix of its last log.
- **Anything beyond the bounds.** No single check has all the faults at once. Fingerprints have 64 bits, so a state could be skipped by chance.
- Some steps are left out because they could only make a replica do less. Those arguments are in the model's comments, and are only reasoned.
