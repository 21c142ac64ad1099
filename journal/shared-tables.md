# Shared tables

Every zone must read a catalogue of 50 MB or more without waiting, and designers must change it with no publish.

## Where the rows live

| Option | Why not |
|---|---|
| In the game's bundle, as JSON | Every change is a publish, and the bundle travels with the map to every process |
| In the directory | The directory's state is small and goes to every gateway. Clients could not subscribe to it with the usual frames |
| In one zone | Its stop would stall the streams that touch that zone, and its needs would tie other zones' streams to it |
| In every zone's log | 50 MB for each zone and replica, and no single order of versions |
| **In a shard of their own** | Chosen. It has the log, checkpoints, feeds, call records and mirrors of any shard |

The shared shard exchanges no envelopes, so it needs no zone, and a zone needs only the version that it has used ([queries-260](bugs/queries-260-zone-is-ahead-of-the-shared-table.md)). That is why a stream can keep its
position there and go on while the shard is stopped. The price is that a call on a shared table cannot send messages. A zone reads the table in a tick instead.

## How a zone reads them

Each node keeps one copy in memory for all its zones. It is a persistent map, so a new version is built beside the old one and swapped in between two transactions.
Nodes fetch changes from each other, not from the shard's feed. A restarted node therefore gets a copy while the shard is stopped, and a thousand nodes do not all read
from three replicas. The sender keeps nothing for its readers: rows are paged in the order of their last changes.

A zone's state records the latest version that it has used. A writer does not run on an older copy (D2), and an envelope waits until the receiver's copy has
the sender's version (D3). The alternative was to log "adopt version N" in each zone and read only that version. Nodes would then keep old versions for idle zones, and each change would write to every zone.

A node that has been without a recent enough copy for 3 s lets its zones go on, and only the runs that read a shared table wait ([calls-421](bugs/calls-421-zones-wait-for-the-shared-shard-after-a-restart.md)).

## A large change

One transaction of 50 MB would be over the limit, and would hold its node for a second. So `zonedb share` sends the differences in parts of 128 KiB, which the shard stages. It
applies them once it has the last, and only the final step makes a version. The change names the version that it was worked out from, and is worked out again if a call got in first.

## Measurements

The cluster test `fifty_megabytes_are_shared_under_calls_and_outlast_a_restart_of_everything` prints these. It has three nodes, nine zones, and 52,000 rows of 1 KB.
It ran in a development build, on a host that was busy with other work.

| | |
|---|---|
| `zonedb share` of all the rows, the first time | 9 s |
| The same, with every row changed | 5 s |
| One player's calls meanwhile: median, p99 and longest | 9 ms, 33 ms and 460 ms. The longest was 115 to 925 ms in other runs, and has not been traced |
| A node's resident memory afterwards, with a replica of the shared shard and its retained log | 480 MiB |
| From a restart of every node to the first call that reads the table | 0.9 s |

## What the simulator found

`zonedb-sim --focus shared` found that the directory placed the shared shard on the first three nodes to report, which made it move several zones to restore the balance.
It now waits until it has heard from every node, or for 5.5 s. The simulator finds three planted bugs, one for each of D1 to D3.

It did not find a fourth, a stream that waits for the shared shard, in 2,000 seeds, because its gateways nearly always had that mirror before the outage. `--focus shared-outage` now
stops the shared shard and restarts every gateway, so that streams resume without a mirror. It finds the bug in about one seed of a hundred. The likely reasons for that low rate are that the surviving
replica soon provides a mirror, and that a client's reconnection restarts the checker's clock. Holding back the shard's batches as well did not raise the rate. The first version of that hold was
wrong: in seeds 71, 86, 181 and 196 a replica had moved, so it silenced a shard that was running, and L3 rightly failed. The hold now applies only if the shard has lost its majority.

That rate later fell to about one seed in 600, so `--focus lone-shared-outage` takes away what excused the wait. The surviving replica's pictures are held back too, the prices are only filled,
the world is small, the outage spares as many zones as it can, and clients seldom reconnect. In half of the seeds retention outlasts the outage, and in the others every stream is reset.
It finds that bug in 8 of 40 seeds, and a reset that does not wait in 8 of 40, with the checks of streams unchanged.
`--focus stale-copies` does the same for D2, whose planted bug was first found in seed 156. It holds back the nodes' copies and then restarts a node, and finds that bug in 3 of 40 seeds.

## What a review of the checks changed

- **C8.** Seeds 1 and 1354 of `--focus shared` reported acknowledgements from a shard without a majority, and for a time the scenario was changed so that no replica moved.
  The workload is restored, and the check was at fault. It took the voters from the map, which still listed a replica that had left the group 370 ms earlier, so it counted two of four nodes
  as a lost majority. `testing/sim/src/outages.rs` now follows the memberships that the surviving nodes write. It judges every group, also one that is changing its members.
- **S6.** The checker let any cut leave out the snapshots of shared tables. It now lets none do so ([queries-4](bugs/queries-4-reset-empties-shared-results.md)), and a planted bug shows that.
  That bound says nothing about a cut late in a connection.
- **L3.** An outage of any shard excused a slow call that had sent a request. Now only the shards that its messages passed through, and those that have known its rows, excuse it.
  A first attempt counted only the messages' path, and wrongly blamed a message that waited for a row in transit to a stopped shard.
  The checker still does not judge how soon a first snapshot comes.

## Not covered

- The copy is not on disk. After a restart of every node, no zone runs until the shared shard has a writer ([calls-421](bugs/calls-421-zones-wait-for-the-shared-shard-after-a-restart.md)).
- A gateway that serves one query of a shared table mirrors that whole table, once for each of its threads.
- A publish that adds an index to a shared table builds it in one go on each node.
- `zonedb share` gives up after losing eight races with calls on the tables that its file names.
