# Healing without an operator

**Problem.** [No disk vouches for itself](no-disk-vouches.md) bought safety with waits. On real processes with 16 zones, ten ordinary sequences that etcd 3.4 healed within 7 s left zones of release 0.4 stopped after a minute.
With one machine of three dead, rebooting another stopped the world. But etcd lost 20 of 20 acknowledged writes after a silent rollback, where we rightly waited.
The way out was `zonedb stop-waiting`, whose stored names an old disk could bring back ([x-revived-word](bugs/x-revived-word-old-disk-revives-a-name.md)), and whose help said that it loses no data. After a rollback it lost 36 acknowledged calls.

## What no system can prevent

A, B and C are a shard's replicas. Each pair of histories leaves the same disks and messages.

| Harmless | Loses calls if the shard goes on | What we do |
|---|---|---|
| All lose power, and C is destroyed | B dies. A and C commit. C dies, and A's disk goes back to when B died | Wait for `stop-waiting` |
| C is down. A stops, its folder is copied and adopted, and B is emptied | The same, but A and B commit between the copy and the stop | Wait for `adopt` |
| C is demoted and dead. B is cut off for a while, and A reboots | C is demoted. B is cut off, C returns, and A and C commit. C dies, and A's disk goes back | Let A and C commit only after `--for-good` |

Both commands now require `--no-disk-was-restored`. The third pair is why a reboot beside a dead machine, and a return beside one, cannot both heal. We chose the reboot, which every rolling restart needs.

## The rules

Two more have their own entries: [a roll call of a majority](roll-call.md#a-majority-of-each-shard), and [a disputed clock](time.md#a-disputed-clock-holds-only-what-needs-the-time).

**Count witnesses.** A starting replica goes on once every majority that may have committed has one sound witness, or two undoubted disks of which its own may be one. With three voters that is the old rule. With five, four disks suffice.
The writer or a candidate may now be unheard. So ballots carry the crash vector, and so do acknowledgements unless the group is three plain voters. Whoever learns of a later process drops the earlier one's votes.
An acknowledgement names only its group's nodes. During a move in a group of three, every voter that counts must still answer. Larger groups [count witnesses then too](bugs/quorum-3-restart-during-a-repair.md).

**Demote an absent voter.** The writer commits a membership in which one voter does not count, while a majority keeps its size. It returns by a committed nomination, and then a promotion.

- Its log sets a floor, so it may be the only one that can be elected. It may therefore stand, and needs the votes of a majority of the others.
- To raft-rs it is a learner. That keeps the majority's size only for an odd number of voters, so even groups demote nobody.
- It is stored among both the voters and the learners, which no earlier membership was. So no stored record has changed.
- A node proposes at most 10,240 demotions a second, and only while the remaining majority can store entries. Release 0.5 allowed 1,280 ([quorum-1](bugs/quorum-1-stop-ends-before-its-demotions.md)), and required that majority to be well ([quorum-4](bugs/quorum-4-slow-node-prevents-demotion.md)). From its third absence within ten minutes, the same process is given 10, 20 and then 40 s.

**Store no name.** `stop-waiting` and `adopt` set one flag in memory: this disk is its node's latest. A name excuses a voter only for a replica that has that flag. Running nodes pass names on to one that restarts, for its jury and the roll call.
That deleted the stored names, their check by a started voter, the forced restart of a named process, and the list of written-off disks.

## Options that lost

| Option | Why not |
|---|---|
| Trust a majority of undoubted disks, as etcd does | The model loses an entry in 10 steps |
| Excuse a voter once its demotion is proposed | Loses an entry |
| Promote without a nomination | Loses an entry |
| Treat the demoted voter as a learner, at once or after the commit | Loses an entry |
| No crash vector with votes | Loses an entry with five voters |
| Let the demoted voter elect, but not commit | By reasoning, A wins a term with C's vote, goes back, hears only B, and wins that term again |
| Let an adoption excuse absent voters too | `restore --from-folders` adopts copies of different ages, and must hear the latest |
| Promote only a voter that has caught up | Built first. A test of a returning node that fetches a snapshot while a second dies then stopped for good. A voter that lags holds nothing up, so it is promoted at its first heartbeat |
| Demote a node as soon as it stops in order | Built first. Every rolling restart then wrote three memberships in every shard. A stopping node now asks for the demotion of another that is down |
| Let any `stop-waiting` promote the demoted voter | Built first. Both tests of x-revived-word then lost calls again, one of which had been safe in 0.4. It needs the further word that the named folder never returns |

## What the model added to the design

The design came from a smaller model, which had no clones and no operator's promotion. The project's own model has both, and each of these is a flaw that it must find:

- **A doubted replica does not excuse the demoted voter.** After `--for-good`, a voter that was only frozen still believes in the demotion. An emptied disk went on by its word.
- **A replica stands down when it is told to count the demoted voter.** We had not foreseen this one. The others restart without telling that voter, so it held a ballot that its sender had forgotten, and won with it.
- **A doubted replica does not take the demoted voter for sound.** A clone of A starts on B's promise alone, and B is then emptied. The frozen original and C both look sound, and neither knows of the clone. The operator's word ends that wait.

**One guarantee is narrower.** If B's disk goes back unnoticed in that last history, B and the frozen original look exactly like a reboot beside a dead machine. Release 0.4 waited for C there.
So beside a demoted voter, a replaced process that still runs counts as an unnoticed old disk, in the fault model and in the model's bounds.

Likewise, if A and B both go back unnoticed to a time when C was demoted, they start without C, where 0.4 waited for it. That is within the fault model's case of two unnoticed disks.

## A loss that the model missed

An independent tester (a model) read the code, and then lost 36 acknowledged calls with five replicas. D and E are cut off while A, B and C commit and die. A's disk goes back, and the operator names only B, or adopts A's folder beside an empty B.
A, D and E then went on without C, which had every call and was never named. The operator's word was false, but the fault model allows no loss while such a C is unnamed, and 0.4 waited.

A word turned off the count of witnesses, and kept the right to skip a voter, which only that count makes safe. A replica that is vouched for now skips an unnamed voter only where any other replica could.
The model could not reach this, because it gave no word once a disk had gone back unnoticed. Its bounds with `false_word` now do, while some voter that is neither named nor doubted has every commit, and they find that rule's loss in 11 steps.

Their first run lost an entry with the present rule. A votes for B and goes back, B wins and is emptied, and A's old folder is adopted. C had every call, but had not heard of that term, and a late append of B's first process then replaced an entry.
A true adoption beside a B that never stood leaves the same input, so the manual now speaks of a disk's last calls *or votes*, and the model's unnamed voter must know of every election.

## A stopping voter releases a stalled one

**This rule was built, and [then undone](bugs/ashlar-1-release-of-a-demoted-voter-stops-zones.md).** [Its patch](healing-release.patch) applies to the commit that adds this paragraph. An independent tester of healing (a model) found sequences of orderly stops beside a dead machine that had healed without it, and now waited for an operator:

- A node that had started under 5 s ago released a machine that had long been dead, since it goes by its own watching. Stopping both running nodes and starting them then left every zone waiting, in five runs of five.
- C fell silent, A was stopped and started, and B was restarted before A was ready. That waited in seven runs of seven.

Both have fixes to try. But the cost at the end of this section has none, and it breaks a row of the manual's table. The stall that the rule covers ends by itself when the stopped node returns. Several of its bounds in the model had not ended either.

A stops in order while C is silent, so C is demoted. If C is dead, A must be able to restart with B. If C only stalls, B and C must be able to go on without A ([ember-2](bugs/ember-2-stop-demotes-a-node-that-only-stalls.md)).
The third pair of histories above forbids both in general, because A's disk would still say that C is demoted. But a voter that stops in order can write something else first.

**The rule.** If C has neither refused a connection nor been away for 5 s, A stores that it has *released* C, and then tells B.

- B counts C, as after `--for-good`, until A inquires. B keeps that only in memory.
- Until A has caught up, its answers say that it has released. Whoever hears that needs C as a witness, except A itself if B is sound, since a sound B has all that it committed with C.
- Such a start takes two rounds of answers, because C may help to commit after it has answered, and before B has.
- A replica that an operator vouches for assumes that a voter which is named or doubted may have released.

- The release carries the crash vector, and so do A's inquiries while it is marked.
- If an operator's word stands in for B's answer in either round, A keeps its mark until the demotion has ended, or until a later start has heard B.

The model finds a lost entry if A stores nothing, if A forgets the release before it has caught up, if B keeps it after A's inquiry, if there is one round, or without the fourth point.
**We had not foreseen the last two points.** The rule without them passed its tests, the finder's script and 500 seeds, and then failed in the model's wide bounds:

- A clone of B starts on A's word alone. The frozen original gets the release, and is elected by C, which knows of no clone. A term then has two leaders.
- A starts with B named, though B runs, and forgets its release. B and C commit, and B's disk then goes back.

Our first repair of each was too narrow, and failed again. The original can also take a release that was sent before the clone began, and A can hear B only in the second round, after C has answered.

| Option | Why not |
|---|---|
| Stay longer | Any limit leaves a longer stall, and makes every stop beside a dead machine that slow |
| Leave C nominated | Every restart then waits for C, and B cannot be elected to promote it |
| Release every demoted voter | A power cut during any restart beside a long dead machine would need an operator |

**What it costs.** With C away, A and B now wait in the first of these histories, because they have the same disks in the second:

- C dies, and A stops and releases it. B restarts, and so does A.
- C stalls, and A stops and releases it. C wakes, commits with B, and dies. B's disk goes back, and both start.

## The table in other scenes

`sequences.rs` also runs every cell with two nodes a machine, beside a node that is 30 ms away with syncs of 10 ms, and at three stages of a move within a machine that is lost or that survives. The limits are the manual's.

- Four of those tests first missed a limit of 1 s, though the zone had its writer as soon as at rest. The test's players try the nodes in turn, and spent 150 ms on each node of a dead machine. They now spend that once for a machine.
- Beside the slow node, a restart then missed that limit. A starting replica dropped the other's trial, which was repeated up to 120 ms later. It now answers the last trial as soon as it has started.

The simulator also draws the budget of hand-overs small, in the seeds that have few demotions.

## What release 0.5 gave up, and what could be won back

| Promise of release 0.4 | Now |
|---|---|
| Only a named node out of reach can misorder zones | A restart without a machine still can, but [only by a wall clock's slip](bugs/k-clock-order.md), and no longer by the logical clock's whole lead |
| No clone answers for another's clock | Won back, unless the clones advertise one host. The name of a clock now includes the host of its node's address. A machine whose nodes advertise different hosts loses [the shortcut](acknowledgements.md), which was not measured. A new test covers the name, and no real clones were tried |
| Every transaction's time is within 10 s | Not won back: see the first pair below |
| Half of a group that is paused is within the fault model, and so are clocks that boot ahead | These were open bugs then too. [hooks-9](bugs/hooks-9-after-a-machines-clock-was-far-ahead-for.md#what-is-left) has both pairs of histories |
| Three cases lose calls, and not four | Not won back: see the other pairs below |

Each pair gives the running nodes the same disks, clocks and packets. No code was tried for these.

| One ordinary fault, which must heal | Breaks the older promise if the node goes on |
|---|---|
| C is down, and B's clock steps ahead by mistake. A commits a call that reads no time | C is down. A and B are paused with their clocks, and B's is then corrected. A logs that call with its old time |
| C is demoted and dead. B is down for a while and returns, and A reboots | B is given up for good, and A and C commit. C dies, A's disk goes back, and B starts on its old folder |
| C is demoted and dead. A reboots, while B is frozen and then wakes | A clone of B starts on A's word and commits with it. A's disk goes back, and the frozen B wakes |

Only C could tell the last two apart, and waiting for it is what stopped release 0.4.

## Evidence

The model's places 42 and up, in `crates/consensus/tests/membership/main.rs`, are new. [x-model-bounds](bugs/x-model-bounds.md) says which have run to their end.
`crates/node/tests/node/healing.rs` runs the sequences on the cores, and `zonedb-sim --focus demotions` aims faults at demotions and returns.
On real processes, in a debug build on a busy machine, all 16 zones committed within 1.0 s of a reboot beside a dead machine, and of a rolling restart beside one. Each is one run.

## Not done

- `Placement::replicas` has not been renamed to say that it is only wanted.
- Of the leads that came with quorum-1 to quorum-6, a power cut of 128 by 128 zones has not been timed again. By reading, a snapshot that is being decoded needs no timeout, since that is local work on a committed state.
- With three replicas, a power cut that destroys a machine of the directory stops every zone. [The roll call's entry](roll-call.md#not-done) says why the directory has not been given five.
- If the second machine is up but its disk is full or has hung, it cannot store the nomination, and the returning voter stays demoted.
