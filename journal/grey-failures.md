# Grey failures, and quick failover

## The problem

A week of an operator's faults on `23e19fe7` lost no call, but mild faults cost far more than total ones, and `zonedb status --check` passed meanwhile.

| Fault | What it cost |
|---|---|
| `kill -9` of a writer | 236 to 281 ms, though its sockets closed at once |
| One node's link 300 ms slower | An election a second, and pauses of 7 to 17 s |
| One cut link between a gateway and a node | A quarter of the calls, for as long as it lasted |
| An availability zone cut off | 7,500 refused calls in 75 s, with its edge still ready |

Every server asked only whether it heard a peer. None asked whether work got through it.

## A refused redial

A node whose link breaks dials again at once, and takes a refusal as silence. A connection that is accepted and closed counts too, because a proxy does that.
A wrong guess is cheap: the other follower must agree, and the next packet undoes it.

If the candidate sees the crash first, the voter turns its trial away, and the next comes 60 ms later. So a voter now keeps that trial, and answers it when its own leader goes.

## Slow servers

Every 50 ms a server samples how long it is waiting for each peer. A peer is slow if a third of the last 32 samples exceed twice the norm by 40 ms.
The norm is the delay within which the quickest third of the peers stay. These options were rejected by reasoning, and not built:

| Option | Why not |
|---|---|
| A fixed limit | Even overload, or a cluster that spans regions, would make every server slow |
| The round trip alone | A process that runs for 12 ms in every 250 answers the newest packet promptly when it wakes. The sample therefore adds how long a heartbeat is overdue |
| Each node acts on its own verdict | A slow link looks the same from both ends. A node only tells its peer, which yields if most say so |
| Judging each gateway thread | A thread is slow because of its crowd, which would follow the clients. The quickest thread stands for its process. For the same reason a node's round trips are excused while its watchdog reports a long turn |
| Treating a slow node like one with a slow disk | It would take no replicas, so a far site could not be repaired. It is treated like one with a wrong clock |
| Making a slow gateway unusable | L4 needs it as a last resort |
| Sending clients away from a slow edge | An edge may be far from the gateways on purpose. This is still open |

## Cut links

Only envelopes had a way round a cut. Moving clients or writers instead fails with one gateway, or with two cuts. So the relay is now below all messages, in `crates/health`, and the envelopes' own is deleted.
The cores already allowed for loss and reordering. They do not allow for a request that comes twice, so only probes are raced.

The first version took a full link for a cut one. At 300 kB/s one piece of a snapshot silences a link for 440 ms, and 39 MB were sent for 16 MB of snapshots.
A link that is heard again within a second now gets up to 700 ms before its next probe.
On a starved host, gateways whose pongs were stuck behind megabytes of feeds still took detours. So feeds count as hearing a node, and a relay must bring two echoes in turn.

## The losing side of a partition

No server there can tell a partition from the death of the rest. If it closed its doors, a real loss of the majority would leave calls unanswered, where C8 wants them refused.
So an edge acts only if it also misses a listed gateway, and then only advises: it fails `/ready` and asks clients to move, but serves those that come back.
The simulator found two mistakes here. Closing clients that stayed broke L4. And a thread whose own nodes were all silent never learnt that it was stranded, so edges moved clients to it in the midst of an outage, which broke C8.

## The check

A gateway has a new id at each start, and in Kubernetes a new address, so the cluster cannot know how many there should be. Failing only at zero stops a rolling restart too late.
Each node counts the departures that no arrival has made good, and the check fails while they are as many as the gateways that run. Scaling down by half at once looks the same, for five minutes.

## Results

With 32 players at 20 calls a second on a development build, none of these faults refused a call. The host had about 90 runnable threads on 32 cores, and p99 without a fault was 119 to 208 ms.
So these single runs show that work moves within 2 s, and say nothing of the bounds of 50 and 100 ms.

| Fault | p99 in the first 2 s | In the next 4.5 s |
|---|--:|--:|
| `kill -9` of a node, three times | 72 to 149 | 85 to 141 |
| A node's link 120 ms slower | 338 | 104 |
| A node with 5% of a processor | 189 | 119 |
| A gateway's link 120 ms slower | 350 | 137 |
| A gateway with 5% of a processor | 435 | 111 |
| A cut link between two nodes | 94 | 123 |

On the cores, with syncs and hops of 1 ms, 31 groups have writers again within 30 ms of a crash.

`zonedb-bench` killed a writer five times among 800 players, on the same build and host, with the data in memory. The slowest answers took 55, 18, 72, 16 and 14 ms.
Just before each kill they took 51, 37, 99, 10 and 17 ms. On the host's shared disk, where a commit took 10 to 20 ms, one kill cost 206 ms. That was not traced. A failover takes four syncs in a row.
`workloads/grey_faults.toml` has not been run at its full size.

## Review

Real processes with connection hooks were put through three cut links at once, a relay that was killed or frozen, a restart behind the cuts, and nodes and gateways that were deaf or mute.
No call failed, and no player was seen off. No node was found slow, and no detour was taken, with every server on one core, on equal quotas, or saturated by its logic. These faults were found and fixed:

- **Saturated gateways passed their clients round.** Queues differ by more than twice under even overload. An edge emptied one gateway, which then became the norm by which the others were slow.
  A gateway now reports its processor time, and a wait is not held against one that is at work. The time for which it is busy would not do, because a throttled process is busy too.
  The price is that a gateway on a quota of a tenth of a core or more keeps its clients while any other is about as lightly used. The simulator's gateways report no processor time.
- **An idle gateway was slow for the phase of its checks.** Only the mean wait for its next check was allowed for, but two timers of one period keep their distance.
  With hops of 10 ms that moved clients in the midst of an outage, which broke C8 (seed 27332).
- **The check failed for five minutes after a full restart** that gave the gateways new addresses. Nodes took the gateways on their stored maps for ones that had only just arrived.
  Exempting a node's first map did not help after `kill -9`, when that map can be older than the gateways. A node now misses no gateway that was listed before it heard the directory and leaves within 20 s.
- **A node was slow just after one outage,** and gave up its writers, because its peers kept their samples of the silence. They now drop those when they lose touch.
- **The simulator doubled relayed requests,** which it does to no direct one, and then reported C1 (seed 27285).
- **Detours hid the simulator's lasting cuts of single links from the cores.** `--focus no-detours` brings them back.

Three gateways and one edge were offered far more than they could take, on a development build and a starved host. Each figure is of one run of 30 s.

| Players | Failovers before | After | Reconnections before | After |
|--:|--:|--:|--:|--:|
| 2,250 | 752 | 0 | 0 | 0 |
| 4,500 | 2,481 | 0 | 3,652 | 530 |

## The thresholds

A server is *slow* if, for a third of the last 1.6 s, its peers have waited for it 40 ms more than twice as long as for others of its kind. So nothing moves when all are
loaded alike. Work returns a second after the server has recovered. That wait doubles with each relapse, up to 64 s, and starts afresh after 64 s without one.

A gateway that is slow from its load keeps its clients, since they would swamp the others. That is assumed while it uses a tenth of a core or more, unless every other gateway uses over twice as much. Its way to the nodes is judged in any case.
A slow edge keeps its clients, because it cannot be told from one that was placed near its players on purpose. One slow link between two servers that are otherwise well stays in use.

A silent node's shards elect new writers after 200 ms. A node whose loop is busy keeps them for 700 ms, and one that stalled and came back in the last 30 s is given up to 500 ms more.
An edge leaves a silent gateway after 300 ms, or after 800 ms if a silent gateway has come back in the last 10 s.
