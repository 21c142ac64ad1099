# One wait for a call, and fewer packets

## The problem

Among [400,000 players](reports/groups-400k.txt), a node made 6,800 writes a second for 7,100 commits, and took 87 µs for each commit. A call took 38 ms from being read to being run, and 46 more to commit.
A round trip between nodes took 33 ms, where the network takes 6. The loops were saturated, although they called themselves 80% busy.

`workloads/many_nodes.toml` gives each of twelve nodes the same load: 22 writers of 320 calls a second, six partners, a full jury and TLS.

## The limit

A commit's own work is its script, the rest of its transaction and two followers' applying. That is about 15 µs on a quiet core, and 27 on this machine when it is shared with builds.
All else is paid by the round, whatever the round holds:

| For each round | Count | µs here |
|---|--:|--:|
| Writes to partners, jurors and gateways, and their reads | 35 to 45 | 1,300 |
| Syncs, on tmpfs | 5 | 660 |
| Entries, in Raft, in the log and on feeds | 17 | 900 |

So a round costs about 3 ms, and at the former 3.7 ms that was most of the core. A call's least wait is two round trips and a sync, since [its echo cannot overlap its commit](acknowledgements.md).
Halving the rounds halves their cost, and adds only half a round to that wait, *if a call waits for its round only once*. It waited twice: for the next ask for its echo, and then for the next proposal.

## Each change

These are single runs with data on tmpfs, on 24 cores that also ran the gateways and bots, beside builds. Counts repeat within a few percent, and processor times within a tenth.
*In the node* is the mean time from reading a call to its commit. A node's round trip here is 1.3 ms, so these runs show the price of long rounds, and not the queues that they remove.

| | Round, ms | Writes a second | Syncs a second | µs a commit | In the node, ms |
|---|--:|--:|--:|--:|--:|
| Before | about 3.7 | 11,646 | | 129 | 5.6 |
| One ask a round, and the proposals follow its answer. Rounds rest 3 ms among 12 peers | about 6 | 6,928 | 840 | 113 | 7.1 |
| And links are uncrossed, a lone auditor is paced, and reading counts as work | about 6 | 5,822 | 790 | 106 | 7.5 |
| Rounds of 16 ms, with turns 2 ms apart | 16 | 2,470 | 330 | 60 | 15.1 |
| The same with turns 0.75 ms apart | 16 | 3,010 | 370 | 71 | 12.0 |
| That, with all nodes' rounds aligned | 16 | 2,960 | 235 | 67 | 12.3 |
| In place of aligning, replicas in sets of three nodes | 16 | 2,160 | 190 | 69 | 12.2 |

The last four runs were shorter. Syncs are a node's total over the run's length, which includes its start. The pauses for gateways and the rarer races were not measured by themselves.
With all the changes, these twelve nodes choose rounds of 4 or 8 ms, and take 95 µs a commit and 6 to 7 ms.

- **One ask a round.** Calls gather only for their echo. Other packets carry echoes too, so about half of them run before the answer comes, and the rest take a short turn.
- **A round is about as long as a commit,** since a call waits for two of those anyway. That is what lengthens rounds on hosts that stall, where no count of the node's own shows it.
- **Crossed links.** All nodes dial each other at a founding, and each then sent on the connection that the other had dialled. TCP acknowledged each packet with one of its own: one such link had 998 segments out, of which 152 had data.
- **Aligned rounds** end at multiples of 4, 8, 16 or 32 ms on the logical clock. A follower then syncs its six partners' entries in three syncs, not six.
- **Writes to gateways earn a pause** once rounds are 8 ms long. Twelve at a time used to be free, and a round's entries commit at about four moments.

`quiet.toml` had a median view of 3.7 ms before and 3.4 after the first three rows, and `hot_zone.toml` committed 86,300 and 86,800 calls a second.

## Longer rounds must not delay frames

A frame ends at a timestamp that all its zones have reached. So a change waited for each neighbour's *next* batch, which is half a round or more. Among 400,000 players that took 23 ms.

A call may have the timestamp of its arrival, since whatever was answered before it was sent is earlier still. Its writer then closes its time as it proposes. All calls of a round thus lie before the ends of all zones' batches of that round.
The wait is measured on the monotonic clock and taken from the logical clock *after* the echo. We first reasoned that a pause could then only make a timestamp later.
But a node that wakes has its clock from a packet, and lags by that packet's delay. With packets of 20 ms it dated a call below one that another zone had already answered.
So a node backdates nothing for a second after its clock has jumped by over 1 ms. It then lags by its quickest packet's delay at most. No timestamp is earlier than its writer's start, which tokens of a lost history rely on.

These runs had views of 144 m, and rounds of mostly 16 ms.

| | Wait for other zones, mean ms | View p50, p99 | Ack p50 | Transactions of one node | Nodes' and gateways' cores |
|---|--:|--:|--:|--:|--:|
| Timestamps of the run | 5.4 | 31.5, 55.0 | 23.5 | 89,686 | 4.85, 3.77 |
| Of the arrival, and a closing | 1.7 | 28.6, 51.5 | 24.3 | 97,997 | 4.91, 3.67 |

It is done only in rounds of 8 ms or more. The simulator seldom has those, so 160 seeds, and eight of each of 32 kinds, were run with it forced on in all rounds. None failed. `zonedb-sim --long-rounds` has them in every seed.
A closing at a future time was rejected by reasoning, since timestamps could then run ahead of the clock. Backdating without the closing would only shift all zones alike.

## On separate machines

These are three runs of 400,000 players on 90 nodes, one at each commit. **Gateways and the directory changed between them too, and the hosts differed,** so the gains are not the nodes' alone. None had the timestamps of arrival.

| | `2365242c` | `11148619` | `5ce9f490` |
|---|--:|--:|--:|
| What the nodes had | | The first table's rows 2 and 3, with rounds of at most 12 ms | Also aligned rounds of up to 32 ms, the pauses, and [towns off slow hosts](weighing-nodes.md#towns-on-slow-hosts) |
| Time stolen | 11.6% | 12.2% | 8.2% |
| A node's writes a second | 6,798 | 5,832 | 4,797 |
| Its machine's packets out, about | 28,000 | 21,000 | 19,000 |
| µs a commit | 87 | 78 | 67 |
| Read to run, and run to commit, mean ms | 38, 46 | 31, 41 | 15, 21 |
| Round trip between nodes, mean ms | 34 | 30 | 11 |
| Acknowledgement p50, p99 | 164, 848 | 151, 912 | 88, 343 |
| The loop's idle time | | 7% | 16% |

The aim was to halve both the cost and the median acknowledgement. **The cost fell by only 23%,** and the acknowledgement by 46%.

## What stands in the way

A commit takes 67 µs, which is about 2.5 times its own work on such a host. In the last run a loop computed for 34% of its time, was in the kernel for 9%, waited for its core for 34%, and had 7% stolen.
Its log's thread takes 10% of that core. The rest of the wait is probably the machines' tunnels, which cost by the packet.

- **Packets.** A node made about 60 rounds a second. By arithmetic, its partners and jurors take 1,700 writes, gateways up to 1,400, gifts to far zones 600, and heartbeats to the rest of its jury 400. No metric counts them by kind.
  An ask could ride on the last round's appends, and its answer on their acknowledgements. That would save 16 of a round's 28 writes to nodes, for a sync's wait.
- **Syncs.** There were 280 a second, or nearly five a round, at 275 µs of the kernel each. Echoes come at different times on noisy hosts, and so aligned rounds propose at different times.
- **Rounds that change length.** A node's busyness is an average over 100 ms, so its rounds go between 8, 16 and 32 ms.
- **A hot zone.** Its writer took 11.6 µs a call on the shared machine, of which the script had 26%, the rest of the transaction 30%, its queues 12% and copying 8%. `hot_zone.toml` needs under 7, and no part is large enough to give that.

## Not kept

| Option | Why not |
|---|---|
| Sets of three nodes ([the patch](one-wait-a-call-sets.patch)) | It saves 28% of the writes and half of the syncs, but no measurable time here, and aligning saves most of those syncs. A failed node's writers would all go to two nodes, and a slow host's zones could go nowhere else. A node already had six partners: its 231 links were crossed pairs, which gifts between any two zones keep open |
| At most two spare jurors | It saves four writes a round. In the model of stalling machines the median wait was 12.4 ms and the p99 20.1, against bounds of 11.5 and 19 |
| No asks at all, since appends and their answers carry echoes | By arithmetic a call then waits 1.1 rounds in place of 0.5, to save a third of a round's cost |
| Preparing the next log file | A node begins a file every 4 s, which holds one replica of three for about 11 ms. By estimate that is 0.3% of the time, and the other two commit meanwhile |
| A thread for the sockets | A node has one core, so it would only add switches |

## Wrong guesses

- That echoes were half of the writes on separate machines, as they are here. Writes there fell by only 14%. By estimate, most of the rest go to gateways, of which a node there feeds about 15.
- That a profile would show a dear function. It is flat: the script has 6 to 12%, and nothing else of ours has 1%.
