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
