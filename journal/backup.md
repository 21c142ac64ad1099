# Backup and restore

**The problem.** Nodes keep their logs for a minute. A bad publish that spoiled everybody's gold was beyond repair 83 s later, and a lost site was a lost world.
The shards have no common order and must never pause for each other, so a backup has to find a moment at which they all agree without making one.

## Who copies

| Design | For | Against |
|---|---|---|
| Each node uploads its followers' logs | No extra process, and it grows with the cluster | Every node needs the store's credentials and a buffer for its outages. Replicas must agree on who uploads. No one process knows the newest restorable moment, and S3 charges for one write a second for each node |
| An agent reads feeds, as a gateway does | Feeds exist | They lack the shard's system state and merge batches. A node pays for a message for each batch, and holds its log back for a slow reader |
| **An agent pulls once a second** | A node keeps no state for it, so a slow store cannot delay a call. One request copies all of a node's shards. One chain of objects has the whole world | One process must carry the whole log |

Only the third was built. The first two were rejected by the reasoning in the table, and not by measurements.

A snapshot is an ordinary checkpoint, which a node already encodes away from its main thread.
Two agents cannot damage a backup, because each segment is written with a conditional create. The loser stands by, so a spare agent needed no further mechanism.

## Finding the cut

**The first idea was to cut every shard at one logical timestamp.** It fails in three ways.

1. A sender drops an acknowledged message by a note that has no timestamp and no dependency. A cut can have that note and lack the receiver's transaction, and the message is then lost.
2. Notes belong to a batch and not to a transaction, so a shard can be cut only between batches.
3. One node whose clock was two hours ahead for a moment raises every shard's timestamps by two hours. "Restore to 09:30" would then mean something else.

**What is built uses real time, as one observer sees it.** The agent asks every node how far each shard has committed. The answers come from different instants, so they are not a cut.
But the true state at any instant is one, because a transaction depends only on what was committed before it. So the earliest consistent cut beyond the answers lies before the survey's end,
and therefore before the next survey's answers. A restore finds it by comparing states, not logs: while a shard has taken an envelope that another has not sent, or has dropped one that
another has not taken, the other applies one more batch. Rolling *back* would have needed every note decoded and undone, and rolling forward needs neither.

Each moment has a second survey, directly after the first, and a restore never goes beyond its answers. A sound world never needs to, and one that has lost transactions would otherwise take in later ones ([backup-3](bugs/backup-3-moments-after-lost-transactions.md)).

**An idle shard and a lagging one** both have nothing new. A heartbeat transaction would tell them apart, at 2,000 commits a second in an empty world. The survey uses Raft's ReadIndex rule instead:
a writer's position counts if a majority of its voters answer the same survey in no later term. The cost is that a shard without a writer makes a gap for the whole world. The gap is reported.

## Putting the state on new nodes

Writing data folders offline would have made the operator copy a folder to each machine. Sending the state through Raft would have needed entries of any size.
So the restore gives each empty node its checkpoints first, and then founds the cluster. A node makes replicas of them in the same write as its first map, so a killed restore leaves nothing that counts.
Shards keep their positions. That gave the best test for free: the old logs up to the cut, followed by the new world's logs, must pass the ordinary checker as one history.

**Keys.** Deriving the counter of minted keys from the clock would need no record, but 2^38 keys a shard over 68 years is only 128 a second, and a town mints more than that.
So a restore skips ahead of the highest count in the backup, and notes itself there so that a second restore takes another part of the world's range.

## Exports and the record of commands

An export of the present takes a backup into memory and restores that. Reading each shard's rows in turn would have been less work for the command, but it would miss or double the rows that move meanwhile.

`zonedb load` refused minted keys, and owned rows with keys. An export that dropped those keys would break every column that refers to one, so a load now takes them.
The key's home creates the row and raises its counter. An owned row then follows its owner, or waits at the owner's home, by the rules for any gift to another zone.

The directory keeps the record of commands beside its map, and not in it, because the map is sent whole to every gateway.

## Measurements

All are from a release build on a shared host, whose load average was 25 to 85 on 32 cores.

**Restoring.** `scripts/time-restore.sh` loads rows with a payload of 32 bytes into 2,000 zones, and restores them from a local folder onto six nodes.
20 million rows took **13.6 s** with three replicas and 5.6 s with one, against a bound of 300 s. The backup was 972 MiB, and the command peaked at 2.3 GB.
A restore from a remote store, or with a long log to replay, has not been timed.

**The cost while playing.** These are runs of `zonedb-bench workloads/world.toml --no-pin`, alternately without and with `--backup`. Each cell has three pairs, in order.

| | Backup | Nodes' cores | View p99, ms (bound 100) |
|---|---|---|---|
| `--scale 0.15 --machines 5 --gateways 2` | Off | 0.89, 0.98, 0.99 | 691, 613, 423 |
| | On | 1.25, 0.88, 0.86 | 485, 608, 420 |
| `--scale 0.1 --machines 6 --gateways 3` | Off | 1.50, 0.93, 0.75 | 60, 164, 204 |
| | On | 1.18, 0.98, 0.79 | 130, 210, 249 |

Pairs of runs cannot resolve a tenth here, because a node that waits for a core makes larger batches and uses less CPU. So we also stopped and continued the agent every 2 s within one run at scale 0.15.
In the intervals when it ran, it copied 4 s of log. In two such runs the nodes used 1.67 and 1.86 cores, of which the backup cost 0.004 ± 0.015 and 0.003 ± 0.019 (one standard error).
That is **under 3% at two standard errors,** against a bound of 10%. It leaves out the snapshots, and about half of the surveys. The agent itself used 0.02 cores and 110 MiB, and was 2 to 3 s behind.

**That `world.toml` keeps its bounds with a backup is not shown.** Only one of the twelve runs met them, and it had no backup. In the second set, each run with a backup was slower than its partner.
The host's load differed between partners, and the first set shows no such effect, but only a quiet host can settle it.

## What the simulator found

- With equal links to all nodes, only 2 of 100 seeds ever had to roll a shard forward, so the cut was hardly tested. With one link at a time slowed by up to 600 ms, 79 of 200 did.
- Seed 125 of `--focus backup` never got another restore point. The agent tried replicas in turn, and went back to the first at each survey. At 20 surveys a second it never reached the third,
  so it never concluded that the log was trimmed everywhere. It now goes back only when it has caught up.
- Seed 83 stalled an agent whose buffer was small, once the focus drew games with ticks and shared tables. It has a unit test.
- Seeds 1 to 1,800 of the focus pass. Seeds without `--focus backup` take no backup.

## Not covered

- While a zone has no writer, the backup has no new moment, although the other zones' logs are copied. Only the last 600 are [filled in afterwards](calls-in-doubt.md).
- The cut respects what passed between shards, and not what passed through a client. Of two calls to different zones within one survey, it may have only the later.
- One agent uploads the log in one stream, and a restore holds the whole world in one process.
- A family of restores can use up its [ranges of keys](bugs/backup-10-keys-minted-twice.md).

## How the agent checks its store

The agent reads from followers when it can. It takes snapshots every `--snapshot-every`, and also once the log since the last ones is four times their size and over 256 MiB. It keeps up with a store that limits a name to one write a second, as R2 does.

If the nodes have trimmed their logs meanwhile, the agent starts over with new snapshots by itself. The moments before the gap can still be restored.
It does the same within a minute if the store loses or damages objects that the newest moment needs, and reports the moments that were lost with them as a gap.
For that it reads each object in S3 back once. In a folder it reads the newest snapshots, and the log since, every minute.
A snapshot, segment or game that the store fails to read three times while it answers other reads, as with a bad sector, counts as damaged, but is not deleted for that.
The agent does not start over for that while the store is also failing or slow to take its writes, because it would lose its buffer.
Nor does it if what it stored on starting over cannot be read either, or more than 16 objects cannot. `zonedb status` then says that the backup cannot be checked, as it does whenever two of these checks fail in a row. It lists no gap for that, but counts no moment since the first of those checks, so the age rises until one succeeds. The agent then checks every 10 s.
No agent starts while it cannot read the last segment of its timeline, and no restore works while it cannot read the `cluster`, `lineage`, `newest`, `oldest` or last segment of any timeline. The error names the object. Delete it if the fault lasts.
Each minute the agent also lists the objects of one older set of snapshots and its log in each timeline, and reports the moments whose objects have gone as a gap. With the default flags that covers a week in about three hours. Only `zonedb backup verify` finds damage within those older objects.

If only a snapshot is damaged or unreadable, the restore uses the one before it, and warns. A restore that is killed before it has founded the cluster can be run again on the same nodes.
If a second restore begins on those nodes while the first is still running, the first fails and founds nothing.
One that is killed later has finished, and `zonedb status` shows the nodes becoming ready.
