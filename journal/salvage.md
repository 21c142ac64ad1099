# Salvage: a new world from old folders

## The problem

There were two ways to go on from data folders without a backup, and both forked a world under its old cluster id.
`stop-waiting --accept-data-loss` let a shard go back while the rest ran on, and a staging world was a copy of the folders at other addresses.
Tokens, mirrors, shared tables, queues and the backup then each had to notice the fork and repair it. Each repair left a case: [backup-241](bugs/backup-241-running-world-after-lost-transactions.md), [backup-2421](bugs/backup-2421-node-keeps-lost-shared-tables.md), [queries-2420](bugs/queries-2420-token-of-lost-transactions-is-believed.md).

A restore has none of those bugs. It sees all shards at once, and its world has a new id, so nothing that remembers the old one is believed. `zonedb restore --from-folders` gives the same to a world that has only folders.

## Choices

| Question | Choice | Why not the other |
|---|---|---|
| Which replica | The one whose log ends at the greatest term and index, as an election would choose | The greatest position may be a deposed writer's tail, which lacks later commits |
| How much of its log | All of it | The stored commit index is up to a second old, so stopping there would lose confirmed calls. An uncommitted entry depends only on what other shards had committed, so it cannot make the cut inconsistent |
| How to read a folder | Open a scratch copy with the node's own code | Opening converts old formats and cuts torn writes. A second, read-only reader would have to repeat all those rules, and would drift from them |
| Memory | One folder at a time, keeping the best replica so far | Every replica is replayed, which takes three times the work. Holding all folders would take the memory of the whole cluster |
| A shard with no copy | Refuse, unless `--empty-shard` names it | A forgotten folder must not empty a zone in silence, and one lost disk under `--replicas 1` must not strand the other zones |

The design took the greatest term and index and nothing else. Three cases needed more.

- A checkpoint can be ahead of its log while a snapshot is installed, or be all that is left beside a damaged log. It has no term, but it is committed. So it is taken if the best log does not pass through its position and stamp.
- Folders of a live world and of an old-style staging copy have one cluster id. If two logs have committed different stamps at one position, the command refuses. Copies whose retained logs no longer overlap cannot be told apart.
- A node stores its map lazily, so the directory's log is replayed too, and the newer map counts.

An emptied shard no longer knows how many keys it had minted. It is taken to have been as far as the furthest other shard, and beyond every key of its own that a row still has. It then skips 268 million like any other.

## What cannot be known

A folder that is an old copy looks like a current one, unless another shard has seen what it lacks. The command warns when it has too few whole replicas to include every majority, and when it had to mend the shards.

## No repairs in a running world

With the override gone, only a fault beyond the fault model makes a running world lose transactions. The checks that notice it stay, and the repairs went: merging doubled rows, queues whose numbers could jump or fall, void tokens, and `Branch`, which told copies of one cluster apart.

- **A zone stops by a transaction.** A deposed writer meets the same signs in a sound world, such as a row whose departure it lacks. It used to make an empty transaction and wait for the commit before it believed a loss. Now the stop is that transaction. It commits only if the loss is real, and then outlasts failovers and restarts with no further code.
- **The zone that notices stops,** although the sender may be the one that has lost something. The sender keeps the envelope, so a restore delivers it.
- **A reader's word stops no zone.** A gateway whose mirror differs from the log cannot tell which of them is the fork. Had the zone stopped, one gateway of a twin world could end a live zone for good. So the gateway exits and says why.

The simulator salvages every world from its durable disks every three simulated seconds, in the midst of its faults. The result must have every committed transaction and need no mending. That check draws no random number, so stored seeds keep their meaning.

A review on real processes met no false stop. Players crossed, quit and rejoined while exported rows were loaded back and nodes were killed or frozen, one at a time or all at once.
The worlds were upgraded from 23e19fe7 and 501c02f in mid-play, restored from backups and folders, and mended from three folders of different ages.

A second tester restored worlds that had been killed under load, with rows and messages in transit and a shared table: from all folders, from folders of mixed ages, from copies of running nodes, from damaged logs, from folders of 23e19fe7,
and without each node in turn of a world with one replica. Whenever the latest disks were given, every confirmed call was there and every message ran once. Every restored world went on under load without a stop.
One warning was wrong: each second copy of a doubled row was counted against the lost rows, so it said that no key led to a lost row when one did.

## Which copy of a doubled row a restore keeps

Of a row that was doubled, a restore keeps the copy that was called last, or else the one to which its key led. If one copy has been deleted, it keeps the other. Two different rows that were minted under one key count as such copies. A call that waited for a lost message has an unknown outcome. `zonedb backup verify` warns of such a world, as the restore does.
