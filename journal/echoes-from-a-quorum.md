# Echoes from a quorum

A request waits until most of its node's jury have echoed a later header ([time.md](time.md#a-round-trip-before-each-request)). The node asked the whole jury for that, up to once a millisecond.
A jury has every node of at least nine machines. So in a cluster of 42 nodes, one node with 4,000 calls a second made 22,000 writes a second, against 3,400 in a cluster of three, and its jurors made as many to answer.
A virtual machine begins to delay packets at about 100,000 a second, and has three such nodes.

Whom a node asks bears only on speed. `Time::is_echoed` decides when a request may run, and is unchanged. [Later changes](acknowledgements.md#fewer-and-quicker-echoes) made panels smaller, and gave them spares.

## Options

| Option | Verdict |
|---|---|
| Wait for an echo only in calls that read the clock | Prototyped, and it left 2,800 writes a second. Rejected, since by reasoning other transactions can then be misdated after a pause |
| Ask the quorum whose echoes are newest, and all after 15 ms without an answer | Prototyped, and it left 6,700 to 8,000. The fallback came only with a later request, so a lone call waited up to 50 ms for a heartbeat. Heartbeats also make a slow node's echo look new |
| Ask a quorum and a spare | Not built. It costs the spare at every ask, and a second failure needs a fallback anyway |
| **Ask all now and then, and between those races only the first quorum that answered** | Built, in `crates/node/src/time/panel.rs` |

A race measures what asking all would cost, and so gives the panel its deadline: one and a half times as long, plus 1 ms. A late panel causes a new race by a timer, with no further request.
The member that made it late loses that race. So a failure delays the requests of about 2 ms, once, by 2 ms on a local network. A race every 250 ms replaces a member that has slowed by less.
A node with fewer than four requests a second always asks all.

Each member adds 250 µs to the pause between two asks. A panel of nine is thus asked every 2.25 ms, which adds about 0.6 ms to a busy node's mean wait for an echo.
A jury with up to four other nodes is always asked as a whole, since that is within the same 4,000 asks a second. Clusters of three and five nodes therefore behave as before.

## Results

The model in `time/tests.rs` has a request every 100 µs and round trips of 0.5 ms. With nine machines of three nodes, the old rule makes 26,000 asks a second by arithmetic, and the new one makes at most 4,200. That bound holds for all six juries in the test, of 3 to 80 nodes.

On real processes, 1,000 players made 4,000 calls a second in one zone of 2,000, on 42 nodes. These are debug builds, run in turns on 32 cores that other work kept at a load of about 100.

| | Writes a second of the busy node | Of all nodes | `ack_ms` p50 | p99 |
|---|--:|--:|--:|--:|
| Before | 5,757 and 7,088 | 40,123 and 42,430 | 47 and 35 | 584 and 110 |
| After | 3,496 and 4,140 | 38,012 and 39,323 | 30 and 23 | 209 and 116 |

The starved node took few turns, and asks at most once in each, so the old rule was far from its 22,000. The times say more about the machine than about the change. Heartbeats make about 33,000 of all nodes' writes.

The simulator's clusters are mostly too small for a panel. Of 120 seeds of `--focus clocks`, only four had a late one. So another 120 were run with a panel for every jury, and 119 of those had a late one. None of the 240 failed.

## Vacant seats

A jury with fewer than nine machines was filled from the lowest ids, so those machines sat on every jury. It is now filled with the machines that follow the node in the ring of ids.

| Writes a second of 48 idle nodes | The directory's writer | The next five | The rest |
|---|--:|--:|--:|
| Before | 1,165 | 1,115 to 1,179 | 570 to 791 |
| After | 1,105 | 756 to 831 | 695 to 802 |

The sum is about the same. The gain is that the first machines' share no longer grows with the cluster.

## Not done: heartbeats to one node of each machine

That would cut idle writes by up to two thirds. But a machine votes as most of its nodes do, since the nodes of a rack have clocks of their own, and both a confirmation and an echo need that majority.
With one node heard, that node's clock would cast the whole machine's vote. It would be safe only for nodes that are known to share a kernel, and would need a rule for replacing a silent one. A heartbeat is 20 writes a second, so we left it.
