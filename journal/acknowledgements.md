# The acknowledgement in a large cluster

With 120,000 players on 36 nodes of 12 machines, the median acknowledgement took 119 ms. Of that, 26 were a request's wait for [its echo](time.md#a-round-trip-before-each-request), and 32 its commit.
A round trip between nodes took 20 ms, of which the idle network explains 3. Each node made 6,500 writes a second, and the hosts stole 14% of all processor time, in bursts. Nodes declined 39,000 requests as overloaded, with a mean wait of 25 ms.

## The echo cannot overlap the commit

The echo proves that the node's clock was right at some moment after the request was made, as long as most of its jury's clocks are right. That takes a message which follows the request, reaches most of the jury, and goes on to whoever decides.
An entry that a follower has stored can be committed by the next writer, whatever the first one learns. So the follower is the one who decides, and it needs the proof before it stores the entry.
All these options were rejected by reasoning, and none was built.

| Option | Why it fails |
|---|---|
| Replicate at once, and count the commit only after the echo | A writer that learns of its pause hands over, and its successor commits the misdated entry |
| A follower refuses an append whose header is far behind its own clock | Two paused machines of a shard's three then commit. A jury of nine survives four. The writer must also keep the entry off its own disk, or it sends that again under a corrected header |
| The next writer drops entries that are not marked as proved | The first may have answered, and the mark be lost. Logging the mark before the answer is the second round trip again |
| Jurors send their echoes to the followers, which hold the entry until then | Sound, and three hops in place of four. But each ask needs an answer for every follower, and packets are what is short. The writer must also undo what it has run |
| The gateway dates the request | It may have been paused too, which is [leads-7](bugs/leads-7-paused-machine-dates-calls.md). Earlier messages bound only how early a request was made |
| Run at once, and propose after the echo | Sound, but it overlaps only the wait for the round, which was 4 ms, and must undo transactions |
| Await the echo only in runs that read the clock | It would remove the whole wait for other calls. But those are then logged with a paused machine's time, which now happens only while it is cut off or disputed. That is a change of the guarantee |

## Fewer and quicker echoes

The echo stays, so we made it cheaper. A machine of three nodes answered only once two of them had, so a panel in that cluster had 13 members and waited for the slowest.
With hosts that stall, such a panel is often late, and each race asked all 35 nodes again and again until it ended.

- **One node answers for all that read its clock.** Each header names its sender's clock, by a hash of the boot id and the host's name. A machine has answered once the clocks of most of its nodes have been read.
  The readings are the same as before, so the proof is too. Racks and containers with names of their own still need most of their nodes. A clock never answers for another machine. A world on one kernel awaits no echo, which could show it nothing.
- **A node asks at most twice a round.** A call that is dated sooner only waits longer for its round.
- **Spares.** What the longer pause allows goes on asking further machines, so the quickest majority counts.
- **A race that a late panel has caused pauses for all whom it asks.** That brings the first change alone from 11,000 asks a second to 4,400. Doing so in every race lengthened waits on a calm network, and failed a test.

The figures are from the model in `crates/node/src/time/tests.rs`. It has 12 machines of three nodes and rounds of 12 ms. A round trip takes 3 to 13 ms, and each machine stalls for 30 ms in about 200. Each ask also costs an answer.

| | Asks a second | Median wait, ms | p99 |
|---|--:|--:|--:|
| Before | 6,057 | 11.2 | 22.2 |
| One node for each clock, alone | 10,972 | 7.1 | 14.0 |
| Twice a round, alone | 2,527 | 14.5 | 27.6 |
| Twice a round, with spares | 2,413 | 14.3 | 26.4 |
| One node for each clock, twice a round | 2,225 | 11.6 | 21.5 |
| The same with spares | 1,743 | 10.8 | 16.6 |
| The same, once a round | 929 | 13.5 | 22.2 |
| A late race pauses for all, alone | 4,441 | 12.1 | 24.2 |
| **All four, as built** | **1,719** | **10.7** | **16.6** |

The model's round trip does not shrink with the packets, as that of a machine with a busy tunnel should.

Real processes ran by turns, with the first three changes switched off and on. They were 36 nodes in 12 named machines, with `--shortest-round 8` and 7,500 calls a second.
Other work kept the 32 cores at a load of 110 to 130, so the times say much about the machine.

| Means, in ms | Read to run | Links' round trip | Their ratio | A node's writes a second |
|---|--:|--:|--:|--:|
| Before | 19.1 and 12.9 | 7.6 and 5.6 | 2.5 and 2.3 | 1,752 and 2,681 |
| After | 6.0 and 8.9 | 3.7 and 5.2 | 1.6 and 1.7 | 2,475 and 2,225 |
| With no echo at all | 5.8 | 9.5 | 0.6 | 1,135 |

The wait fell by about a third. The writes showed no gain, perhaps because starved nodes take few turns, and ask at most once in each.

The simulator does not guard this rule. With a planted fault that let a node's own clock answer for all others, 50 seeds of `--focus clocks` passed. Two tests of the model failed.

## A queue is not an overload

A caller's new requests were refused once its oldest had waited for 12 slices of 5 ms. Counting slices excuses the pause itself, but not the work that it leaves.
At 6,000 calls a second and an estimated 30 µs each, a pause of a third of a second leaves 12 slices. So does a stalled echo, which lets all its requests go at once.
The same rule refused a backend with 8,192 calls in flight, which are 20 slices at 80,000 calls a second, although that queue never grows.

| Option | Verdict |
|---|---|
| Refuse after 40 slices, always | Rejected by reasoning. A lasting overload would keep every call waiting three times as long |
| Count only the slices in which the queue grew | Rejected by reasoning. A steady queue grows in half of its slices, and a mild overload would creep up to the limit |
| Refuse after 12 slices, but only once some request of the zone has waited for 40 | Built first. A flood of 2.5 times the capacity was let in for so long that calls expired, and the test of a flooded zone failed |
| **The same, or once the node has 36 slices' work waiting** | Built. The zone stays overloaded until its queue is empty |

In the backlog's tests, a pause that leaves 24 slices' work refuses nothing, and nor do 64 callers with 128 calls in flight each. A backend whose calls in flight take over 180 ms to run is still refused.
On real processes, 64 connections that each sent 128 calls at a time had none of 204,800 refused. But the old rule refused none there either, so that run proves nothing of the change.
The cause of the refusals among 120,000 players is likewise inferred from the code, since no metric says which rule declined a request.

Gateways refused 190,000 calls in that run, five times what the nodes declined. A decline also refuses the calls behind it, and a gateway refuses calls while a client's frames are late. No metric tells the two apart.

## Not done

- **Preparing the next log file.** A node begins a file for each 16 MiB, and its six further syncs hold one replica of three for some milliseconds. That is far from the median, and the change touches the manifest's rules for recovery.
- **Work that grows with the replicas held.** In the profile of a machine that mostly followed, tending replicas took 1% of the nodes' loops, and no function of ours took over 2.5%.
