# Channels without clients

## The problem

Every edge thread has a channel to every gateway thread, and each end sent 20 packets a second on it. Every gateway thread has an edge inside it too, which has no clients where there are real edges.
So the idle cost of a cluster grew with the product of its threads. In a cluster with 28,800 channels, a gateway without clients used 0.7 cores.

## Options

| Option | What decided |
|---|---|
| Open channels on demand | An edge must know that a gateway is ready, and have its schema, before it moves a client there. Each failover to a standby would first pay for that |
| One heartbeat for each pair of processes | A thread can hang while its hub answers, and the cost still grows with a product |
| Rare packets on any channel without clients | An edge with clients tells gateways where those may be handed over. It would name a dead gateway for a second longer |
| **An edge with no clients at all takes its gateways in turn** | Chosen. It sends 160 packets a second in all, and a gateway only answers on a channel without clients |

A packet that has not been confirmed is followed by one at every check. So silence is counted as before from the first packet that a gateway misses, and a client that comes to an idle edge leaves a dead gateway after the usual 300 ms.
An edge with up to eight gateway threads behaves as it did. Beyond 240 the cost grows again, because each channel needs a packet within 1.5 s to stay open.

An edge that has clients keeps the full rate. Its clients are on nearly every gateway, so its channels carry frames anyway.

## Results

In the cores' test, an idle edge and its gateways exchange 300 to 400 packets a second with 8, 40 or 160 gateways. With 160 the old rule makes 6,400, by arithmetic.

On real processes, 48 gateway threads and 48 edge threads in processes of three served three players. The host withheld much processor time in all four runs, so only the writes are sound.

| | Writes a second of a gateway process | Of an edge process | All gateways' cores | All edges' cores |
|---|--:|--:|--:|--:|
| Before | 2,728, 2,628 | 913, 927 | 5.7, 6.6 | 2.9, 3.3 |
| After | 1,469, 1,590 | 603, 616 | 5.3, 5.6 | 2.5, 2.6 |

The packets fell to a sixth by arithmetic, but fewer of them share a write, and the processor time fell by only 7 to 20%. We have not found what an idle thread spends the rest on.
