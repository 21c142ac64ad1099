# A thousand processes on one machine

The first step towards many machines: find what costs every node in proportion to the whole cluster.
`scripts/many-processes.sh NODES GATEWAYS` founds 2,000 zones, with three nodes for the directory alone. These are single
runs on one 32-core machine that was busy with other work, so the times are rough. The counts are exact.

| | 70 nodes, 30 gateways | 700 nodes, 300 gateways |
|---|---|---|
| To form, once the processes are started | 0.8 s | 3.6 s |
| To publish to every node | 0.8 s | 1.5 s |
| Connections of an idle node: median, most | 13, 15 | 12, 18 |
| kB a second that it sends: median, most | 2.7, 2.7 | 2.1, 2.4 |
| % of a core: median, most | 1.2, 1.4 | 1.2, 1.6 |
| MiB: median | 30 | 31 |
| The directory's writer: connections, % of a core, MiB | 131, 3.6, 34 | 995, 11, 121 |

After that 200 players joined all over the world, one after another, and every shard was still whole. That is all the load there was.

A node has six peers, and often two connections to each, since both ends dial at the start. Only the directory's writer grows with the
cluster, by one report a second from each process.

## What it showed

- `publish` never returned: it waited for the directory's own nodes to run the game, which they never load.
- At 1,000 processes one node had 94 connections and sent 21 kB a second. An idle gateway pings some node, and all of them
  counted through the nodes from the same start. Each now starts from its own id. The larger column is from after that change, and the smaller from before.
