# Starting the logical clock

The first four sections are about the roll call of every node, up to release 0.4. [The last](#a-majority-of-each-shard) has today's rule.

## The problem

Any writer that had heard no logical clock started one from its wall clock. A node that restarted out of reach thus made a second clock, and R7 orders two zones by their timestamps alone
([queries-150](bugs/queries-150-access-ends-by-the-clocks.md)). Gateways passed the latest timestamp between the parts, which only narrowed the window.
A node cannot tell "all have restarted" from "I am cut off" without hearing from all, so it now waits. Backups need the same event: a [timeline](timelines.md) begins when the clock does.

## Options

| Option | What became of it |
|---|---|
| Store the clock on disk | A stored reading says nothing of the time since, and a copy of the folders would have the same timeline |
| One round of answers, each under a second old and from a process older than that | The first design. It adds a second to every start of `zonedb dev`, and rests on timing |
| Two rounds, with the same process answering both | Chosen. No node had a clock at the instant between the rounds, whatever the delays. It costs two round trips, and a commit in the directory for the timeline |

Three more rules came from attacking the second option on paper.

- A packet of a process that has since died can arrive after its receiver has answered, and would bring the old clock back. So a node without the clock takes it only from an answer to its own question, and
  answering a roll call voids its questions. The same rule keeps a deposed writer of the directory and its successor from both completing a roll call.
- A node without replicas is in no roll call, since it may be gone for good. So it keeps no clock, and one that it has from before its replicas were moved is ignored.
- A node that asked only the directory's writer would make its zones wait for a stopped directory, against L3. So it asks each node with a replica in turn, one a tick.

A leader without the clock does not become a writer at all. A check in `admit` would have had to be repeated wherever a shard stamps a transaction, such as on an acknowledgement.

## Checks

The simulator fails any run in which a node with a replica gets another timeline than a running node with a replica has. In a fifth of the timed outages every node restarts and one machine is late.
The checker then requires both that no shard commits before that machine is back, and that all do soon after. In the other outages some node keeps the clock, and L3 has no new excuse.

## A timeline in a late packet

Seed 411600204 with `--focus shared` failed at `4175695d`, once in 30,000 seeds. A node's packets were held up for 2.4 s, in which every node lost power and a new clock started.
The rule against late packets covered only nodes without a clock. A node that had one took the greater timeline from any header, so the old process's packets brought the old timeline back.
No stamp went back, but the nodes disagreed on the timeline under which the backup is stored.

A header now gives only its stamp. If it names a greater timeline, the node asks the sender, and takes the timeline from the answer, as a node without a clock does.
Two clocks that both run still become one, a round trip later. `crates/node/tests/node/stamps.rs` has a test of each case.

## A majority of each shard

**Problem.** Once replicas could [start beside a dead machine](healing.md), the roll call still waited for it. On real processes, three sequences left every zone stopped after 40 s: a power cut after a machine of three had died, one that destroyed a machine of five replicas, and one that destroyed a machine which most zones did not use.

A silent node may still run the old clock. So the roll call can no longer show that no clock exists, and must instead make sure that none commits.

**The rule.** Timelines are ordered, and each header names the latest that its sender has heard of. A node that hears of a later one stores it, drops its clock and has its writers stand down.
The caller draws a timeline only after a round that finds no clock. It then asks until the same processes have twice given the same answers, and those could commit in every group. A group that lacks such a majority needs all its nodes, as before.

The first design had a node promise, in memory, to take its clock only from the caller. `crates/consensus/tests/roll_call.rs` models one shard with the real rule and the real `Hearing`, and breaks each of these:

| Weaker rule | How it fails |
|---|---|
| The promise is in memory | Two nodes answer, restart, and take the old clock from the silent third |
| Only the caller tells of the timeline | A node answers, is emptied, and starts without learning of it |
| The silent nodes need only be no majority | With four replicas, one of the two that answered goes back, and starts on the word of the silent two |
| A majority of the map's replicas is enough | In a move, the old voters commit without it. Beside a demoted voter, one disk that goes back is enough |
| The present rule, without the memberships that the answers name | Beside a demoted voter, it fails in the same way. In a move, the map's stages suffice until a newcomer is emptied, and the clock then starts below the move's end |
| A doubted replica counts | The clock starts below a commit that only the lost disk and the silent node had |
| One round after the drawing, with answers dropped by the crash vector | **Built first.** A answers, is emptied and starts. B goes back, forgets that start, and answers. The caller counts A's first answer |
| Two rounds by the same processes, whatever they say | **Built next.** A voter and a learner answer twice. The voter is emptied and starts, the move ends, and the learner's next answer makes the two look like a majority |

The model itself was wrong twice. It let a writer count an acknowledgement without learning who sent it, and let a writer store a commit before the timeline that came with its acknowledgement.
It leaves out elections, uncommitted entries, clones, the operator's names and a second caller. The rule holds in all fifteen of its bounds, of which the largest has 34 million states. Five replicas have run only with one disk that goes back.

**Smaller decisions.**

- An id has the directory's term above 32 random bits. With a random increment alone, a caller that drew an id and died could return days later and stop a clock that began after it.
- A node that gives way forgets its old reading, and keeps only the stamps in its logs. Otherwise its return would make the new clock jump.
- Silent nodes get half a second, and nodes in touch two seconds a round. So an ordinary restart still hears every log, and a hung disk holds nothing up for long.
- A name now ends when its holder hears of a later timeline. That replaced the list of callers, the message `Named`, each process's `life`, and the rule that an answer voids a node's questions.
- The simulator required that no two holders ever had different timelines. It now requires that no leader with an earlier one commits an entry from after the later one started. `--focus healing` has these sequences.
  That check finds the planted bug `KeepEarlierClock` in seed 20. It sees only a node that keeps its clock and then leads a shard, and only one of the first 20 seeds has a node give up a running clock. So the weaker rules above are left to the model.

**Figures.** On real processes, in a debug build on a busy machine, the three sequences healed in 2.4 to 2.5 s, in one run each. On the simulated network they take 1.8 to 2.0 s, of which a second is the jury's wait for the silent machine.

**What is weaker.** A transaction that only a silent node has keeps the old clock's stamp, and may commit after that node's return. A clone answers for an original that still runs. And a disk that goes back unnoticed before it answers can hide a demotion, and so defeat the rule by going back again.
Each leaves the caller the same input as a harmless power cut, and none loses a call.

### Wanted replicas are no voters

The rule also required an undoubted majority of the map's `replicas`, which are only wanted. An empty newcomer then stood in the place of a running voter, and one dead machine stopped the world ([quorum-5](bugs/quorum-5-move-within-a-machine.md), [quorum-6](bugs/quorum-6-power-cut-during-a-move.md)).
The model had missed that because it asked only that the clock start in *some* order of events. It now requires a start whenever no disk is lost, a minority is silent, and the rest could commit. Its map can also learn that a move has ended.

| Rule for the map's replicas | Result in the model |
|---|---|
| An undoubted majority of the wanted ones | Waits when it need not |
| An undoubted majority of the committed voters, as the finder suggested | Two clocks. A move ends without the voter that leaves, and a second voter's disk goes back. Those two answer as the old majority, while the new majority is silent |
| That, and an answer from most of the wanted ones' nodes | Two clocks, when the map wants two moves at once and only the first has been made |
| **Chosen.** That, and the silent nodes are a minority at every stage of the moves | Holds |

An empty newcomer's answer is enough for the second part, since its node has stored the timeline. `it_finds_a_move_that_an_old_disk_hides` has both histories with two clocks.

### Not done

The caller is the directory's writer, and with three replicas the directory cannot start after a power cut that destroys one of its machines. Five replicas would heal that, but a group's size is fixed at its founding, since memberships change only by swaps.
A world that was founded on five machines could then never be drained to four, and grown or upgraded worlds would gain nothing. It needs steps that add and remove a voter, in the membership model first.
A caller outside the directory would avoid that, but would have no current map, and could not record the timeline before the clock runs, which backups rely on.
