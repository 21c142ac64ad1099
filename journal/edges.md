# Edges: one connection for a player, and one link between two machines

## The problem

Until this change, a client's TCP connection ended at the single-threaded gateway that made its frames. The runs in [scale.md](scale.md) showed what that costs.

- A client reconnected whenever its view moved to another gateway: 9,033 times in a calm minute of `world.toml`, each with a TLS handshake.
- Every frame was a packet on the servers' own network, and every process had a link to every node. A world of 400,000 players missed all seven of its latency bounds.
- Every gateway was a public server that held the cluster's secret.

An **edge** now ends TLS and WebSocket, and attaches each client to one gateway at a time. The code is in `crates/edge`.
The benchmarks on one machine are in [edge-measurements.md](edge-measurements.md), and those on separate machines are in [scale-with-edges.md](scale-with-edges.md).
Related decisions have their own files: [a gateway's threads](gateway-threads.md), [the listener](listener.md), [the cost of TLS](tls-cost.md) and [clients' failover](client-failover.md).

## A move is a resume

A gateway already could take over any client from its token, so the edge does what a client does after a reconnect, and gateways needed no new kind of state transfer.
The alternative was to have the old gateway pass its stream to the new one. That cannot work when the old gateway is dead, so it would have been a second mechanism.

The first plan was to share the client's core. It was dropped on reading that core: most of it keeps rows, chooses addresses and invents call identities, and an edge
must do none of these. The edge's version is the two files in `session/`. It differs from a client in these ways, each of which would otherwise show through to the real client.

| Case | What the edge does |
|---|---|
| The client has no subscriptions left | It still presents a token, because the client expects its next frame to account for every shard of its frontier |
| A subscription was ended before its snapshot came | It repeats both requests, because the client still waits to see it ended |
| The new gateway reports a failure that the client has already been told of | It drops the repeat |
| The new gateway calls the edge's own token bad | That can only mean that a query was redefined, so the client is told `Redefined` |
| A resent call is refused | The client is told *unknown* (C1). A planned hand-over names the last call that the old gateway saw, so later calls keep their right to a refusal |
| A new guest calls before its welcome | The calls wait, or a second gateway would run them as a second guest |
| The new gateway's clock differs by over 20 s | The connection is closed, since only a `Welcome` can tell the client the time |

A connection's number at a gateway is the client's own number followed by 20 bits that count the edge's moves. So every move is newer than the last, and older than the client's next connection.

## The edge does not know where anybody is

The edge gives a new client to any gateway, chosen by hashing its session. That gateway finds the player's row and names the right one. Giving edges the regions would
save this one hop on a LAN, but they would then need the map, and a way to locate a player before its first frame.

A client that brings a token is sent on at its `Hello`, before the gateway starts any of its calls. One without a token is sent on once its row is found and its calls are answered.
At first a gateway sent it on with calls under way, and the edge then had to turn their refusals into *unknown*, which broke C8 in 3 of 100,000 seeds. Keeping every newcomer that has a call
under way would have been simpler, but after a failover most have one, so every gateway would have mirrored the dead one's whole region.

Each edge tells the gateways which of them it can use. That replaced a guess: a gateway used to infer from a returning client that its gateway was dead, and kept one such client in 32 in case the neighbours were dead too.
Now the stand-in is simply the nearest gateway that the client's edge can reach.

## Channels do not retransmit

Each pair of an edge thread and a gateway thread has a channel, and all the channels between two processes share one TCP connection. Packets are numbered. After a gap the edge
starts a new epoch and resumes that channel's clients. Retransmission would have needed buffers at both ends, and would have helped only when a connection breaks while both processes live.

A channel counts as alive while the other end confirms packets, and not merely while it sends them. Otherwise a gateway that can talk and cannot hear would keep its clients for seconds.
Silence is counted in the edge's own checks, six of 50 ms, so an edge that was itself paused blames nobody. An edge leaves a silent gateway only if it has another.
It waits 16 checks once it has seen a silent gateway come back, since that is a sign of overload, and moving clients would spread it (edges-8).

## Flow control

| Limit | What it bounds |
|---|---|
| A window of frames for each channel. An edge thread divides one total among its gateways by their numbers of clients | The queue in front of a busy edge, and so the wait of an answer. A turn that finds the window full is postponed, and its frame is made later |
| A window of other records, in which clients take turns | The queue in front of a busy gateway. A client that floods waits behind one that does not |
| Credit of 64 KiB for each client, withdrawn at once when its socket blocks | What a slow client can make the edge hold. The client stays a cursor at its gateway (L2) |
| Eight chunks of 32 KiB in flight | How long a snapshot of 64 MiB can delay other clients' frames |

Credit alone was not enough, because 5,000 healthy clients have 320 MB of it. The plan had been to refuse calls when the upstream window is full. Queueing them is simpler, because the edge keeps every unanswered call anyway, but that queue needed a bound in time too ([floods.md](floods.md)).

In a crowd, many clients get the very same buffer of changes. A packet carries it once, and later frames refer to its offset.

A process pauses between its writes to links, by 125 µs for each write that it has just made, and by at most 5 ms. So an idle process adds no delay, and a busy one makes about 8,000 writes a second however many peers it has.

## A gateway's own port is an edge too

Each gateway thread runs an edge core for the clients of `--listen`, so there is one path for every client, and a process of several threads can move a client between them.
This has a price. On three virtual machines of eight cores, two saturated gateways with 6,600 players made these frames a second, without TLS.
The command was `zonedb-bench workloads/world.toml --scale 0.22 --machines 5 --gateways 2`, cut to 20 s, once for each commit on each machine.

| | Frames a second | View p50, ms | View p99, ms |
|---|---|---|---|
| `1f32755` | 85,000 to 89,000 | 29 to 38 | 82 to 89 |
| `6dea136`, with the edge core, accounts for each identity, and a tick of up to 80 ms | 65,000 to 66,000 | 48 to 56 | 94 to 110 |

A profile put about 13% of the gateway's CPU in the edge path: two more tables to look a client up in, and encoding and decoding each frame once more. That costs a quarter of the frames,
because feeds and calls take their share first. Prefetching a turn's sessions was added afterwards, and was not measured by itself.
[gateway-regression.md](gateway-regression.md) says what was done about it.

## Wrong guesses

- **Frames over 32 KiB went in chunks.** A crowd's frames then were neither shared nor counted in the window, and the crowd fell seconds behind. Frames of up to 128 KiB now go whole.
- **Answers and frames shared one window.** A flood of refused calls then stopped every frame on the channel. They now have one each.
- **Handshakes were served in order of arrival, with a seventh of a busy core.** In `storm.toml --tls` 50,000 clients came back at once. Each waited in line until it gave up,
  3.7 million connections were closed, and 48,948 clients never got back in. The listener now begins the newest handshake first, and gets a third of a busy core.

## When an edge gives up a client

A gateway is not in touch with the cluster if no node that answers it knows any group's leader. An edge that has only such gateways, and has lost touch with another, asks each client once to try another edge, and goes on serving those that stay.

An edge that has had no usable gateway for 1.2 s sends its clients away,
so that they can try another edge. An edge too overloaded to do that on time does so once it has found every gateway silent and 1.5 s have passed without a packet from any. After 2 s it sends no more heartbeats. It also asks a client to reconnect if the new gateway's clock differs from the first one's by more than 20 s, because the client dates its calls by that clock. So does a gateway when the nodes' time has moved by that much.
A client that every usable gateway has turned away, for instance because each lags behind what the client has seen, goes back to the one that was asked longest ago.
It is sent away only if all of them were asked within the last second, if it has gone back twice without its stream advancing,
or if it has not been welcomed yet and each one that was asked over a second ago needs the player's own shard, or its key's home, for that.

An edge sends unanswered calls again when it moves a client, by these same rules, and so does a gateway that moves a client between its threads.
If that attempt is refused, the edge asks for the call's first answer. The call is answered `Unknown` only if its row has none, or cannot be reached for ten seconds.
