# `whole_world.toml` on separate machines

## The question

On one machine, frames now take 40% of the bytes, and a gateway behind edges costs 110 to 130 µs a player-second.
[On separate machines](scale-with-edges.md) the limits were packets, bytes and links, which loopback does not have, and even 30,000 players missed the bounds with edges.

Do 30,000 players now meet the bounds of `whole_world.toml` over TLS on separate machines, and on how many cores? If they do, do 120,000 meet them at as many players a core?
If they do not, which stage of a call has the time? One machine cannot tell, and cannot hold 120,000 players with their bots.

The smallest cluster for the first part has 43 cores. The next size is run only if this one is near its bounds.

## The answer

They do not. Both runs were of `536b79ea`, with 150 zones for 150 s, and broke no promise. The build's profile came from a training run on a starved machine, so it may be slower than a release's.

| Machines | Country's view p99 before faults, ms | Calls that failed | Where the time went |
|---|--:|--:|---|
| [3 of edges, 3 of gateways, 5 of nodes](reports/whole-world-30k-1.txt) | 228 | 3.5% | A change waited 95 ms for its frame on average. After one gateway machine was lost, the p99 reached 7.9 s |
| [5, 5 and 5](reports/whole-world-30k-2.txt) | 2,312 | 12.8% | Frames were prompt, but a call waited 131 ms on average before its node ran it, and 485 ms on the worst |

We expected the second layout to meet the bounds. But two nodes' machines had 0.55 and 0.46 of a core stolen by their hosts, and each node had only one.
Even in the first run a link's round trip took 5 to 7 ms, and the median acknowledgement 36 ms. With a tick of 72 ms, that leaves no way to a median of 50.
No packet was dropped, and no machine sent over 20 MB a second, so packets and bytes are no longer the limit at this size.

We did not run 120,000 players. The next things to try are two cores for each node, and a shorter tick on ten cores of gateways.
